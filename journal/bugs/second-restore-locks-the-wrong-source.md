# A second restore left an output locked on the wrong source

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A backup with a locked output was restored twice while that node was away. Both answers showed the backup's source, and the node came back locked on another.
One restore did the same on a replica that had missed the unlock.

**Cause.** A restore left every locked destination, and cancelled its takes, but named it only if the wanted route differed. That route counted on the take that was cancelled.

**Fix.** A locked destination is left in silence only if it is known to play the backup's route. It is restored like any other if a take of that route has passed the lock,
or if its node may be ahead of the log. A lock that the node holds still stops that. If a take there may or may not cut, it is named and left.

**Cost.** None.

**Test.** The first four of `AbsentNodeLocks` in `editions_test`.
