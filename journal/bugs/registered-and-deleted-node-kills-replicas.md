# A node that was registered and deleted together killed the replicas

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** An IS-04 node's POST and DELETE reached one replica at once. 12 s later each leader in turn died of SIGSEGV, and again after a restart.

**Cause.** Leases were renewed after the whole batch had been applied, so the deleted node got one. When it lapsed, the leader read a record that was not there.
A heartbeat that waited for the quorum could do the same.

**Fix.** Only a node that is in the ledger gets a lease, whoever hears it. Leases are not stored, so an affected folder opens as it is.

**Test.** `nmos_registry.EndToEnd.Leases`. Its first form sent the requests from a thread pool, and passed without the fix: they must be written to open connections back to back.
