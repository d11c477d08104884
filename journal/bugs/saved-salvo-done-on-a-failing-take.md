# A saved salvo passed a lock on the strength of an override that failed

Found by a model that tested the core and had written none of the code.

**How it showed.** An override was missing for want of its source. An all-or-nothing saved salvo named the same source, passed the lock as `done`, and
its other routes cut.

**Cause.** The check waited only for takes that were closing.

**Fix.** It waits for any take that its node has not said has cut.

**Cost.** Such a salvo waits for the override's cut, and is refused if that misses.

**Tests.** `registry.SavedSalvo.PassesALockOnly*`.

**What a second model found.** It tested this fix, and had written none of it. An override that missed for 3 s held the salvo until its 504, and other
users' takes behind it. The route is now refused as locked once the override has been given a new frame.
