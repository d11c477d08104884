# After its first replicas were all replaced on air, a node took no registered sender

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** The source stayed empty.

**Cause.** The node listed the replicas once, at its start.

**Fix.** It lists them again with each edition.

**Tests.** `Editions.test_senders_are_taken_from_a_replica_that_was_added` in `tests/web/nmos_node/editions.py`.
