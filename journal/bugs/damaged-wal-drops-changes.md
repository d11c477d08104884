# One bit in the write-ahead file dropped every later change

Found by a model that tried faults reported of other products.

**How it showed.** After a crash, with one bit flipped in the only replica's `log.sqlite-wal`, the replica led, aired an old route and had no locks. Nothing said so.

**Cause.** SQLite takes a bad frame for the end of the file. What is left passes every check of ours.

**Fix.** Two witnesses. After each commit, `log.reach` notes the epoch, term and last index. It is not synced, except before a commit that shortens the log, so it never says too much. It also shows a file that is lost or cut short. A power cut may lose the note, so the write-ahead file is read too: a sound commit beyond a bad frame, with a frame that follows on from it, had been synced. A sound commit alone proves nothing, since a torn write can leave one.

The replica then counts as damaged: a peer repairs it, and alone it does not lead. It keeps what is left, and copies the files aside. Starting empty would have cost a single replica its saved salvos too.

**Cost.** One unsynced write of 126 bytes a commit, and a read of the write-ahead file at the start. A second sync a commit would close the last gap, damage to the last two writes together with a power cut, but would double the time that each take waits for the disk. A copy of a running replica's folder may now count as damaged, where it counted as old.

**Tests.** `store.Damage.*`.
