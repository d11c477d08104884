# A node that failed back to an outside registry left it with old routes

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** The registry went on listing cam1 while cam2 played.

**Cause.** A heartbeat's 200 was taken to mean that the registry shared the last one's store.

**Fix.** A node that moves to another registry sends it everything again, and deletes what has been removed.

**What failed.** At first it did so at every move, and AMWA's IS-04-01 failed `test_16`: a node that fails over must send only a heartbeat. It now sends everything only if it has
registered afresh with more than one registry and something has changed, or within 12 s of its start.

**Cost.** One request for each resource at such a move.

**Tests.** `FailingBack.test_a_registry_that_the_node_returns_to_is_told_what_it_missed` in `tests/web/nmos_node/editions.py`, and `Clustered` there.

**What failed next.** A registry that failed part-way through a registration, and answered a heartbeat later, was never sent the rest, as a model that tested the fix found.
The node now remembers each that it left with more to send. See `HalfTold`.
