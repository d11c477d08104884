# A relative activation cut at once on a node that had just restarted

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** An activation for 60 s ahead got 202, and cut at once.

**Cause.** Until its clock locked, the node left the delay out, so the salvo had no frame.

**Fix.** A node that does not know the time refuses a relative activation with 503.

**Tests.** `Restarts.test_a_relative_time_is_kept` in `tests/web/nmos_node/restarts.py`.
