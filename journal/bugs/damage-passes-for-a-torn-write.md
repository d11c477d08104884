# After a power cut, damage to the log's end passes for a torn write

Found by the model that made replicas notice a damaged write-ahead file.

**How it shows.** The power fails, and one of the last two writes is also damaged on the disk. The replica starts without entries that it had synced, and reports no damage.

**Cause.** Only `log.reach` tells a damaged last write from one that the cut interrupted. That note is not synced, so the cut can lose it.

**Fix.** A replica that commits alone syncs the note before it confirms anything. Any other has its entries on a second disk, and the start-up rule trusts no single disk, so it catches up.

**Cost.** A second sync for each commit of a plant with one replica, or of one that is alone after a forced recovery.

**Tests.** `store.Syncs.TheOnlyCopysNote*`, `log.OnlyCopy` and `store.Damage.SoIsOneInTheLastCommit*`. The test that was expected to fail deleted the note, and so left the same bytes as `ATornWriteIsNone`. No store could pass both.
