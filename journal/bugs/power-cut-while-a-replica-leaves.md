# A power cut while a replica left made the registry wait for a forced recovery

The manual listed it as a limit.

**How it showed.** If all replicas lost power while the log's voters were changing, those that stayed waited for the vote of the one that was leaving.

**Cause.** After a power cut every voter must answer. The others had already taken up the edition without that replica, their hosts had kept it, and so
nothing would start it again.

**Fix.** The replicas that stay end its vote first, and only then take up the edition and offer it to anyone. Until then a host starts the old edition,
leaver included.

**Rejected.** Letting those that stay elect without it. If one of their disks is old, the leaver may hold the only copy of a committed entry.

**What failed.** At first `apply` was answered before its replica had taken up the edition. The drill `replace-replicas` then started its newcomer on the
wrong one, and 19 of 96 seeds missed a take where 2 had. The answer now waits.

**Cost.** Takes wait for two commits when replicas are removed.

**What is left.** They wait 1 s at most, so that a second failure cannot stop takes. And a leaver that is dead for good is awaited until its vote has
ended, just as it was before the change.

**Test.** `editions.LeavingReplica.NoPowerCutLeavesTheOthersWaitingForIt`.
