# A persistent IS-04 subscription is lost

Found by a model that read the manual's limits, and shown by another. This is **open**.

**How it shows.** It gets 404 once its replica has restarted. One with no socket can also be displaced when the replica has no room. Its client must subscribe again, and then gets the whole state.

**Cause.** Subscriptions are held in one replica's memory.

**A fix, not yet tried.** Store persistent ones in the log, with a share for each client that is never taken back.

**Test.** `test_known_issue_a_restart_ends_a_persistent_subscription` in `nmos_registry.EndToEnd.Failover` is expected to fail.
