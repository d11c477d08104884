# A restart ended the wait of two corrupt logs, and some damage was not set aside

Found by a model that tested the log and had written none of it.

**How it showed.** Two logs were corrupt, so no replica led. After one of them restarted, the registry served without an acknowledged lock.
Separately, a flipped bit in the file's format number made a replica exit, and one in its write version kept it from ever serving.

**Cause.** Damage was reported only until the first write, which comes as soon as a replica hears a term. No checksum covers SQLite's header.

**Fix.** The file carries a mark from that first write until the replica has caught up. A format number that is one bit from 1, or over 255, counts as
corruption, so later formats must avoid 3, 5, 9 and their like. So does a header that forbids writing.

**Tests.** `registry.FailingDisks.NoRestartEndsTheWaitOfTwoCorruptLogs`, `store.Store.ReportsDamageUntilItIsMended` and
`store.Store.SetsAsideAFileWhoseHeaderHasAFlippedBit`.
