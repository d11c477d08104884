# A saved salvo passed a lock on the strength of an override that failed

Found by a model that tested the core and had written none of the code.

**How it showed.** An override was missing for want of its source. An all-or-nothing saved salvo named the same source, passed the lock as `done`, and
its other routes cut.

**Cause.** The check waited only for takes that were closing.

**Fix.** It waits for any take that its node has not said has cut.

**Cost.** Such a salvo waits for the override's cut, or for up to a second for its failure.

**Tests.** `registry.SavedSalvo.PassesALockOnly*`.
