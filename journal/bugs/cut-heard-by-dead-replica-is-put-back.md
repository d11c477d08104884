# A cut that only a dead replica heard of is put back

Noted by a model while it fixed related faults, and then shown in the simulator. Still open.

**How it shows.** A node's reports reach one follower alone, which shows a take as cut and then dies. A lock puts the old source back.
It did so when the follower died up to 300 ms after the take was due, and not from 400 ms on.

**Cause.** The follower showed the cut before the log had it, and the leader can ask only the replicas that are up.

**Attempt.** No fix has been tried. A cut would have to be shown only once a majority has heard of it.

**Test.** `registry.LeaderCutOff.KnownIssueALockKeepsACutThatOnlyADeadReplicaHeardOf`, expected to fail.
