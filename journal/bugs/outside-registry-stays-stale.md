# A node that failed back to an outside registry left it with old routes

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** The registry went on listing cam1 while cam2 played.

**Cause.** A heartbeat's 200 was taken to mean that the registry shared the last one's store.

**Fix.** A node that moves to another registry sends it everything again, and deletes what has been removed.

**Cost.** One request for each resource at each move.

**Tests.** `FailingBack.test_a_registry_that_the_node_returns_to_is_told_what_it_missed` in `tests/web/nmos_node/editions.py`.
