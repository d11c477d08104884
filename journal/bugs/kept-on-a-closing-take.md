# A saved salvo passed a lock on the strength of a take that was then withdrawn

Found by the seeded search, seed 610015755.

**How it showed.** A take was sent, its node was cut off, and its destination was locked. A saved salvo of the same source was told that the
destination had it already. The lock then withdrew the take, and the old source stayed `live`.

**Cause.** The check counted a `closing` take as certain.

**Fix.** Such a salvo waits until the take is decided, and meets the lock if the node is silent.

**Tests.** `registry.SavedSalvo.DoesNotPassALockOnTheStrengthOfATakeThatTheLockThenWithdraws`.
