# After a restore into empty folders, a saved salvo aired another stream

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The salvo named a spare input, which was given another stream after the restore. It should have skipped that route, and cut it.

**Cause.** The guard compares revisions. The salvo kept one from the old log, and the new log counted from 0.

**Fix.** A restore makes the log count on from the latest revision in the backup. That also keeps a later save from getting a revision that a client has seen.

**A second way.** The guard also compares times, and a spare that a lock kept on its present stream kept that stream's older time. It is now dated at the restore.

**Tests.** `editions.NodeSettings.ARestoredSalvoSkipsASpareThatALockHasKeptOnAnOlderStream` and
`editions.NodeSettings.ASalvoThatWasSavedInALongerLogStillSkipsASpareWithAnotherStream`.
