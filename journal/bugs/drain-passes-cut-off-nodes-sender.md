# A drain passed the sender of a node that was cut off

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** "Drained, and may be stopped", while the node's IS-05 sender was on air.

**Cause.** The check was skipped unless the registry heard the node.

**Fix.** It is always made, as for routes.

**Cost.** A dead node with an enabled sender cannot be drained. `apply --force` removes it.

**Test.** `NodeSettings.NorIsOneWhoseControlIsCutOff` in `editions_test`.
