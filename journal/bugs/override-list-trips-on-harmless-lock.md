# An override that named one lock made a harmless one stop a saved salvo

Found by a model that tested the core, and had written none of it.

**How it showed.** The salvo restated a second locked destination, and was rejected for that lock.

**Cause.** Any override ruled out passing a lock, even one that it did not name.

**Fix.** Only one that covers this lock does.

**Tests.** `registry.SavedSalvo.PassesAHarmlessLock*`.
