# A salvo that was withdrawn whole put an output back on a reused spare

Found by a model that tested the clients and had written none of them.

**How it showed.** An all-or-nothing salvo took an output off its spare, and a lock met its other route, whose node was cut off. In the second before the registry withdrew the salvo,
an IS-05 activation was given that spare. The output was put back on the new stream, `live`, for good.

**Cause.** [An earlier fix](put-back-lands-on-a-reused-spare.md) held a spare only once a take had been withdrawn, and not while that was being decided.

**Fix.** The registry also refuses a new stream for a spare that such a salvo has left, while a lock or cancel of it is undecided.

**Cost.** For about that second an activation may get 500, "ask again", even if another spare is free.

**What is left.** The activation can come between the cut and the lock, before the take is folded into the base. Holding the spare after every all-or-nothing salvo would close that,
but would refuse a controller that switches quickly with no fault. It was not built.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `SpareStreams.OneKeepsItsStream*`.
