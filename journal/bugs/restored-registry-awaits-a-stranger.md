# A restored registry had no leader once its last replica returned

Found, in three ways, by a model that tested the operator's tools and had written none of them.

**How it showed.** A backup was restored on an empty disk while no node could be heard. A replica then restarted, by hand or to take up an edition,
before the last old replica had heard of the new epoch. None led again. A second recovery could pick the old log, and lose the restore.

**Cause.** The restore drew a new lineage, so the old replica was a stranger. Only a leader overrides a stranger, and the start-up rule needs every vote to make one.

**Fix.** A backup names its log's lineage, and such a restore carries that on. The old log is then just one of an earlier epoch.

**Cost.** A key in backups, which 0.5.0 ignores.

**Still open.** A recovery has no backup, and a backup from 0.5.0 has no lineage. To let the others outvote a stranger of an earlier epoch was weighed
[again](last-replica-never-joins-recovery.md), and dropped: two old disks could then wipe the one true log. The replicas log which folder to move away.

**Tests.** `RecoveryFromAnEmptyDisk.TheLastReplicaEndsTheWaitAfterARestoreThatHeardNoNode` failed without the fix. The `KnownIssue` beside it shows the rest.
