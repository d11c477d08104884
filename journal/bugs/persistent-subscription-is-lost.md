# A persistent IS-04 subscription was lost

Found by a model that read the manual's limits, and shown by another.

**How it showed.** It got 404 once its replica had restarted. One with no socket could also be displaced when the replica had no room.

**Cause.** Subscriptions were held in one replica's memory.

**Fix.** Persistent ones are in the log and its snapshots, and every replica serves them. The id follows from the terms, so a repeated request makes no second one.

**Cost.** Making or deleting one takes a commit. Since none is displaced, an address may hold 256, where it could use all 1,024.

**Tests.** `test_a_persistent_subscription_is_on_every_replica_until_it_is_deleted` in `nmos_registry.EndToEnd.Failover`, and `Subscriptions.PersistentOnesKeepToTheirSharesAndOutlastASnapshotAndACrowd`.
