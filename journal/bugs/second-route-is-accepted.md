# A salvo's second route to a destination cut if the first was misspelt

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** The manual says that a second route is rejected.

**Cause.** A route that was refused as it was read did not count as naming its destination.

**Fix.** It counts.

**Tests.** `registry.OnRecord.ASecondRoute*`.
