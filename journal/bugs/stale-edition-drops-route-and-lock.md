# Going back to an earlier file revived an edition that had ended

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Without `up`: start A, apply B, restart with C, lock a destination, restart with A. The plant ran B, which lacks that destination,
and the lock was lost.

**Cause.** A process on a first edition left the old `DIR/edition` in place.

**Fix.** It now replaces that file, as `up` does. A host that was off during the restart gives its dead edition up once a quorum answers.

**Cost.** One small write when a process starts on a new file.

**Test.** `Restarts` in `tests/app/launch/several_hosts.py`.

**What went wrong on the way.** The first version of fetching lost editions from other processes revived the dead one, when the host that had been off
started with the rest. A process that has no routes must now be ahead for 5 s first.
A replica that the restart's file had left out also revived it, by offering its edition to the others before they had a quorum. No process now takes
up an edition from before its host's last restart, and a replica whose edition is older than the log's last entry hands the lead on. The first test of
that kept the replica in the file but off, which cannot happen: after a restart the log waits for every voter.
