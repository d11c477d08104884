# A restore gave votes to newcomers that had never started

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** During a change from three replicas to five, a restore made all five voters. One more stop then ended the quorum.

**Cause.** A new epoch seats every replica of the plant, since any of them may be the one that returns.

**Fix.** It still does. Once it has a majority, its leader unseats the newcomers that have not caught up, by an ordinary change of voters.

**What went wrong on the way.** At first only the leader's memory knew who they were, so a second restore, or one after a restart, took them for old
voters. The entry that seats them now names them.

**Cost.** If that leader fails in the moment between, they keep their seats.

**Test.** `Seats.ARestoreLeavesAbsentNewcomersWithoutAVote` and `SoDoesASecondThatComesBeforeTheFirstHasAMajority` in `log_test`.
