# A restore through a replica that was an edition behind undid an `apply`

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** One replica could not take an edition up, because a port was taken. `restore` chose it. Every host restarted on the old edition, and a
locked output lost its source.

**Cause.** A new epoch stores the catalog that its replica runs, even over a later one in its log. The command chose the first replica with a quorum.

**Fix.** A replica refuses if its log holds a later edition than it runs, or a change that is still being committed. The command prefers the leader,
which has every change that is under way.

**What was weighed.** Without a quorum, only an edition that the replica came to while it served counts. Otherwise a lone survivor whose log ends in a change
that may never have been committed could not recover at all.

**Test.** `Commands.test_a_restore_does_not_undo_a_change_that_a_replica_cannot_take_up` in `tests/app/launch/several_hosts.py`.
