# A replica whose disk stalled lacked takes, and said that its as-run log was whole

Found by two models that tested the log apart, and had written none of it.

**How it showed.** A follower's log disk hung on a busy plant. It came back by a snapshot, and lacked up to 1,263 of 2,000 takes of each destination for good.

**Cause.** It vouched for any time in which it had a quorum, though it was applying nothing.

**Fix.** It vouches only up to when it had last applied all that it knew to be committed. If it then catches up by entries, it has no gap. `keeps_up` would not do: it allows over 2 s of lag.

**Test.** `as_run.KeptLog.AReplicaWhoseDiskStallsVouchesForNothingThatItHasNotApplied`.
