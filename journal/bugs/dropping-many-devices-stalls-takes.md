# Dropping very many third-party resources holds up takes (open)

Found by a model that tested the clients and had written none of them.

**How it showed.** A node with 40,000 receivers unregistered. Takes were answered up to 2.3 s late, the leader changed, and one take missed its frame.
For 200 devices with 11,400 ports whose leases lapsed together, takes waited about 0.1 s.

**Cause.** One log entry drops a node with all that is under it, and every replica applies it on the thread that handles takes.

**What was tried.** A profile of the drop showed no one hot spot, so there was no small mend. To drop a node over several entries was considered and not
built: a heartbeat or a change of leader between them would leave a live node without some of its resources, and it would never register them again. That
needs a stored mark that the node has gone.

**Test.** `Crowd` in `tests/web/nmos_registry/crowd_end_to_end.py`, which is expected to fail.
It rests on wall time. In one run of a release build on a lightly loaded host, the slowest take waited 0.7 s, against the test's limit of 0.04 s.
