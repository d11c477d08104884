# A take that met a full disk aired whenever space was freed

Found on real processes by a model that tested disks, and had written none of the code.

**How it showed.** The take ended `unknown`, and no cancel could be stored. It cut over 30 s after its deadline.

**Cause.** The leader kept the entry in memory, and tried the write for ever.

**Fix.** A leader whose write fails drops the entries that its disk lacks. No follower acknowledges those, and followers already forgot them at the next election. The failed write is still
repeated, as the test of whether the disk has mended, and the replica serves only once a further write has removed what that left. A leader that is alone keeps its term,
so it now sends entries only after it has stored them.

**Rejected.** Repeating the write without its entries: an empty write succeeds on a full disk, which would then seem sound. Failing any take that commits late: a new leader cannot tell that from
one that was acknowledged just before a power cut.

**What is left.** A request that the leader's disk did store, or that is in a write that hangs, acts once there is a quorum. A follower may have acknowledged it, so it cannot be dropped.
Its answer is `unknown`, and it comes before anything that is confirmed later.

**Test.** `registry.FullDisks.ATakeThatNoDiskStoredNeverAirs`, with one replica and with three.
