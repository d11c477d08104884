# A follower whose disk hung kept the nodes' leases

Found by a model that tested the log and had written none of it.

**How it showed.** Takes sent to a node's API waited 2.5 s and got 504, though they cut, and two replicas were well.

**Cause.** Heartbeats never wait for a disk, so the follower still had a quorum and gave leases, while it could apply nothing more.
By the code, a leader could also keep handing the lead to it, since a write that never ends was never measured.

**Fix.** A follower gives no lease while a write has taken over a second, or while it is a second behind what is committed. It tells the leader of a
hung write, and then neither stands nor is handed the lead.

**Test.** `registry.FailingDisks.AFollowerWhoseDiskHangsGivesNoLease`.
