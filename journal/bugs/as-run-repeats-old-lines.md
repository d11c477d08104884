# An upgrade repeated lines of 0.7.0

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** A removal that 0.7.0 had filed in a `missing` time was listed three times after the upgrade.

**Cause.** Replicas now copy the lines of times that are missing on all of them, and each had dated that one by its own clock.

**Fix.** A `removed`, `unheard` or `heard` of 0.7.0 is copied only with a time that the other replica has whole, as it was then.

**Test.** `StoredLog.AnOldRemovalIsCopiedOnlyWithATimeThatIsWhole`.
