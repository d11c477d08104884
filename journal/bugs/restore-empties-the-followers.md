# Losing a replica just after its restore lost everything

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** `restore` succeeded, and its replica's machine was lost before the others had the new state. `recover` then cut every output to the file's first route. Locks, saved salvos and history were gone.

**Cause.** A replica emptied its log as soon as it heard of an epoch. The empty log then outranked whole ones, and the nodes' routes too.

**Fix.** Its disk keeps the old log until the new state has come, and one write then replaces it. If the epoch's holder falls silent for a second, the replica goes back to the old log, unproven, as after a restart.
An empty log makes nobody join its epoch, and ranks below every other and below the nodes. A restore that had a quorum is answered once a majority holds it.

**Cost.** That answer waits for the copy, within the same 6.5 s. A follower says nothing while it writes the new state.

**Tests.** `log.FailedEpoch.LeavesOneWholeHistory*`, and `editions.FailedRestore.OneThatWasAccepted*`.
