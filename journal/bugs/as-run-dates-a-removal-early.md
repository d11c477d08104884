# `removed` was dated before the change was committed

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** Both followers' disks stalled during an `apply`. The output played on for 1.7 s after its `removed`, and cut to another source.

**Cause.** The line had the time at which the entry was made.

**Fix.** [The node says](../as-run-accounts.md#removals) when it stopped. A node that is removed with its outputs reports no more, so their lines can still be early.

**Test.** `LoggedEdition.ARemovalFollowsWhatPlayedWhileItsEntryWaited`. What is left is `KnownIssueARemovalWithItsNodeIsEarlyIfItsEntryWaits`.
