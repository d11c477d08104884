# `drain` said that a replica might be stopped while another's disk was full

Found by two models that tested the log and the operator's tools, and had written none of the code.

**How it showed.** One follower stood aside with a full disk. `fabric drain` of the other exited with 0, and once that was stopped, takes got 503.

**Cause.** The quorum was counted from replicas that sent heartbeats, and one that cannot store still sends them.

**Fix.** A replica's heartbeat says whether it stores, and which drains its disk holds. Drains and plant changes count only those that store. A disk
shows that it has failed only at its next write, so a replica is `drained` only once a quorum of the others has stored that very drain.

**What failed.** A first change sent the word in the heartbeat, and nothing read it. Only the testers' scripts showed that.

**Test.** `diagnosis.Draining.AReplicaThatCannotStoreIsNoPartOfAQuorum`.
