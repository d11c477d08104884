# Connecting a foreign stream during a hand-over made it fail

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** `fabric restart` gave up after 20 s with "would not play cleanly". No frame was lost.

**Cause.** Sockets were passed once, at the start. The successor could not have a port that the old process opened later.

**Fix.** The old process passes each new socket as it is opened, and the successor tries the port again.

**Tests.** `HandOvers.test_a_stream_that_is_connected_meanwhile_is_handed_over` in `tests/web/nmos_node/hand_overs.py`.
