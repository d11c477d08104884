# A restore dropped a lock that was confirmed beside it

Found by a model that tested the operator's tools, and had written none of them.

**How it showed.** Three panels locked outputs during a restore with no `--override`. In about one run in three, a lock was answered `accepted`, and yet
its output was cut and the lock was gone. The restore named neither.

**Cause.** With a quorum, the restore was judged on the applied state. Its epoch began from that and the entries that were still being stored.
A lock among those kept its record, and was then replaced by the backup's locks. Third parties' locks came from a status that was older still.

**Fix.** A confirmed restore is judged on the state from which its epoch begins, for both kinds of lock. That costs one more copy of the state
if any entry is being stored. A preview still reads the applied state.

**Test.** `editions.Apply.ARestoreKeepsALockThatIsStillBeingStored`. Third parties' locks have no test of this race.
