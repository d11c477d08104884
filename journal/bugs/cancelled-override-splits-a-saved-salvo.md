# Cancelling an override splits a saved salvo (open)

Found by a model that tested the core and had written none of it.

**How it showed.** An output was locked, and an override of it was scheduled. An all-or-nothing saved salvo for a later frame named the override's source,
so it passed the lock. The override was cancelled. The salvo's other route cut, and the locked one was cancelled with "it has other sources now", though
its sources had never changed.

**Likely cause.** The salvo passes the lock on the strength of a take that has yet to cut. When that take goes, only the locked route is stopped.

**What was tried.** It was repeated on real processes and in the simulator. No fix was tried.

**Test.** `registry.SavedSalvo.KnownIssueIsNotSplitIfTheOverrideThatItRestatesIsCancelled`, which is expected to fail. It checks the split, not the reason.
