# The audit of the as-run log passed if no replica answered

Found by a model that read the tests.

**Cause.** It compared the replicas that had a quorum, and returned if there were none.

**Fix.** It starts any that are dead, waits 30 s for one, and then fails as `log_unread`.

**Test.** `Drill.FailsIfNoReplicaGivesTheAsRunLog`.
