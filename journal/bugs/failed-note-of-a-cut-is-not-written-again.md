# A node did not try again to note a cut

Found by a model that read the code, and had written none of it.

**Cause.** The note of what a node has aired counted as written though the write had failed, as on a full disk. It stayed off the disk until the next cut, however long after space was freed.
A power cut and a lock could then start the node on the earlier source.

**Fix.** A failed write is made again, five times a second.

**Test.** `registry.UnheardCue.IsNotedOnceAFullDiskHasRoom`, which failed without the fix.
