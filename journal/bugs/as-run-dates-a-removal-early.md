# `removed` was dated before the change was committed

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** Both followers' disks stalled during an `apply`. The output played on for 1.7 s after its `removed`, and cut to another source.

**Cause.** The line had the time at which the entry was made.

**Fix.** [The node says](../as-run-accounts.md#removals) when it stopped. A node that is removed with its outputs stops them at once, where it used to write frames for 2 s more.
Until it exits it sends a `Farewell`, which names it, since the replicas' edition no longer does.

**Test.** `LoggedEdition.ARemovalFollowsWhatPlayedWhileItsEntryWaited` and `SoDoesARemovalWithItsNode`.
