# A lock stopped a saved salvo that it should have let pass

Found by a model that tested the core and had written none of the code.

**How it showed.** A lock of two destinations was refused for one. The salvo would have changed only that one, and was cancelled whole. By reading,
the same befell a salvo whose entry was still being stored.

**Cause.** The leader chose which salvos to spare from the applied state, and for every destination that was named.

**Fix.** A saved salvo that is far enough off is judged when the lock is applied, on the destinations that it really locks.

**What a second model found.** The lock then named a salvo only for the first destination that spoilt it, so another looked safe though its node was
cut off. Nor did it name one that was spoilt later, when a take that the lock had met was withdrawn. It names both now
(`registry.SavedSalvo.IsNamed*`).

**Tests.** `registry.SavedSalvo.IsNotStoppedByThePartOfALockThatIsRefused` and `PassesAHarmlessLockThatComesJustBehindIt`.
