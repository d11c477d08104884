# A restore or a clean restart left the as-run log `missing` for good

Found by a model that tested the log and had written none of it.

**How it showed.** Every restore left 3 s `missing` on all replicas, and so did the quickest restart of them all. After 560,000 routes, a restart disowned everything since the last snapshot.

**Cause.** Any snapshot or stop ended the watch, whose last 2.8 s were never vouched for. Replayed takes counted as waiting for the disk, and dropping them gave up the claim from the first on.

**Fix.** A snapshot ends the watch only if its history does not reach back to what has been vouched for, or it comes of a recovery without a quorum. The ledger keeps the unsettled
end of the watch, and a replica that is back within 3 s of that carries on from it. Dropping what waits puts in doubt only the salvos that the ledger lists as open.

**A wrong first try.** The judge's new check showed, in 4 of 1,200 seeds, that a quick restart on old or empty disks claimed seconds whose takes were lost. The claim now waits until
the nodes have had time to show that the log has gone back.

**Tests.** In `as_run.KeptLog`: `ARestoreLeavesNoGap`, `AQuickRestartOfEveryReplicaLeavesNoGap`, `AQuickRestartOnALogThatHasGoneBackLeavesAGap` and `AReplayThatCannotWaitForTheDiskDisownsNothing`.
