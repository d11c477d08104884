# A forced recovery silenced an output that IS-05 had connected

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The preview listed no change, and the output was marked from then on.

**Cause.** The node's route to a spare input was adopted, but not the setting that gives that input its stream. A new epoch replaces a node's
settings.

**Fix.** A replica that has no quorum, or has lost a node's routes, fetches that node's settings. The recovery adopts those that differ from its log
at the node's revision, less the scheduled values of lost salvos.

**Cost.** One message from each node that has settings, when a replica loses its quorum.

**Test.** `ForcedRecovery.KeepsTheSettingsThatNodesHold` in `editions_test`.
