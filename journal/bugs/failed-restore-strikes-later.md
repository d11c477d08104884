# A restore that had failed happened later

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A restore met a full disk and exited with 5. The other replicas carried on. When space was freed, 45 s later, a confirmed take was switched back and a saved salvo was gone.
A hung disk did the same, and so would a crash just after the write.

**Cause.** The epoch began in memory, its write was retried without limit, and it was announced whenever it reached the disk.

**Fix.** [An epoch is announced in time, or with the others' consent](../announcing-an-epoch.md). A failed write takes the replica back to its log.
The others also confirm nothing while the epoch is written: before, a take or a drain that they confirmed in that half second was set aside.

**Cost.** Takes wait while a restore is written, for up to 7 s if its disk hangs.

**Tests.** `log.FailedEpoch`, `editions.FailedRestore`.
