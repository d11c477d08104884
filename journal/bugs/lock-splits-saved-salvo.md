# A lock split a saved salvo that had just been fired

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** The locked route missed and was cancelled, and the rest of the all-or-nothing salvo stayed on air.

**Cause.** A lock spares a saved salvo that would not change its destination. That was judged against the wanted route, which included the salvo
itself.

**Fix.** Each take is compared with what comes before it: both what has aired, and what may yet.

**Tests.** `registry.SavedSalvo.IsNotSplitByALockJustAfterItIsFired`.
