# A node that restarted while cut off claimed the plant file's first route

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** `/active` and the Node API said that a receiver played cam1, while it was routed to cam4 and put out black.

**Cause.** The node's picture of its receivers starts from the first routes, and was served before any route had come.

**Fix.** Senders and receivers are shown, and registered elsewhere, only once the node knows what is stored. Until then it answers 503.

**Tests.** `Restarts.test_no_route_is_claimed_without_the_registry` in `tests/web/nmos_node/restarts.py`.
