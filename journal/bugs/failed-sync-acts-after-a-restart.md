# A restore or take whose sync had failed acted after a restart

Found by a model that checked a record of clients' requests, and had written none of the code.

**How it showed.** The disk took a write and failed its sync, as a thin volume can. The restore was answered "Nothing has changed". After a restart of the replicas it took effect, and undid confirmed changes.

**Cause.** SQLite rolled back only in memory. The whole commit stayed in the write-ahead file, and the next start recovered it.

**Fix.** The store at once writes an empty commit over it.

**Limit.** If that sync fails too, and the host then loses power, nothing says which of the two the disk has kept.

**Test.** `store.Syncs.AWriteWhoseSyncFailedIsNotFoundAtTheNextStart`.
