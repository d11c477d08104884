# `apply --force` did not warn of cues that it could not stop

Found on real processes by a model that tried to break [another fix](cancelled-cue-airs-on-a-removed-output.md).

**How it showed.** A dead node's output was removed or moved while it had a cue an hour ahead. `apply` said nothing of it, and the as-run log at once listed it as `unconfirmed`.

**Cause.** Only sources out of reach were warned of.

**Fix.** A change warns once for each node that has not been heard for a second, and loses an output with a scheduled take. A dry run does too.
A refusal that said "it is an output of that node" now names the node.

**Left as it is.** The as-run line. A dead node cannot be told from one that is cut off and will air the cue, so `cancelled` might be false, and `waiting` would promise a cut.
A cue that is cancelled while its node is away is listed in the same way, as the manual says.

**Tests.** `editions.RemovedCue.IsWarnedOfIfItsNodeIsCutOff` failed without the fix. `IsInTheAsRunLogLikeOneThatIsCancelledUnheard` compares the two lines.
