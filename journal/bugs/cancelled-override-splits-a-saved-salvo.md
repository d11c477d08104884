# Cancelling an override split a saved salvo

Found by a model that tested the core and had written none of it.

**How it showed.** An output was locked, and an override of it was scheduled. An all-or-nothing saved salvo for a later frame named the override's source,
so it passed the lock. The override was cancelled. The salvo's other route cut, and the locked one was cancelled with "it has other sources now", though
its sources had never changed.

**Cause.** The salvo passes the lock on the strength of a take that has yet to cut. When it no longer restates what will play, only its locked route was
stopped, unless a lock had brought that about. That rule is meant for an override that puts other sources there. It was also applied when the override
went away: by a cancel in good time, by one after a miss, or by failing.

**Fix.** If an entry that only takes away leaves the salvo's take changing what the destination plays, the lock stops the salvo as it would any other.
A first version also stopped a salvo whole when one override had cut and a second was cancelled. There the rest go ahead, as before.
Entries apply this way from rules 4, so stored logs replay as they did.

**Cost.** None. The answer to the cancel does not name the salvo that goes with it. That salvo's record names the lock.

**Tests.** `registry.SavedSalvo.IsNotSplitIfTheOverrideThatItRestatesIsCancelled` and `registry.RestatedOverride.*`. Those that expect a whole stop fail without the fix.
