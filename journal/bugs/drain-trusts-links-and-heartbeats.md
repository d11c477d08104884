# `drain` said that a process might be stopped when that ended an output or the quorum

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A router was drained while the other plane was losing the media. A replica was drained while the other two were cut off from each
other.

**Cause.** A drain was judged by which links were up, and by whom the judging replica heard. A lossy link is up, and that replica heard everyone.

**Fix.** A node says which planes have failed a destination for 400 ms, and every report lists the replicas that have left one unanswered. A drain, or
a change to the plant, is refused if it would leave an output on such a plane, a quorum that cannot talk, or a node in use with no replica.

**Cost.** A few bytes in a report, only while there is such a fault. A cut between replicas is known up to 2 s after it begins.

**Test.** `Draining.RefusesToLeaveAnOutputOnAPlaneThatLosesItsMedia`, `RefusesTheReplicaThatHoldsTheOthersTogether` and
`RefusesTheOnlyReplicaThatANodeInUseHears` in `diagnosis_test`.

**What went wrong on the way.** Refusing whenever `protection` is not `both` would have kept the faulty router itself from being drained.
