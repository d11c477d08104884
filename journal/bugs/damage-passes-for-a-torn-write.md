# After a power cut, damage to the log's end passes for a torn write

Found by the model that made replicas notice a damaged write-ahead file. This is **open**.

**How it shows.** The power fails, and one of the last two writes is also damaged on the disk. The replica starts without entries that it had synced, and reports no damage.

**Cause.** Only `log.reach` tells a damaged last write from one that the cut interrupted. That note is not synced, so the cut can lose it.

**No fix was tried.** Syncing the note would cost a second sync for each commit.

**Test.** `store.Damage.KnownIssueAfterAPowerCutItPassesForATornWrite` is expected to fail.
