# `fabric restart` made `up --host` stop its whole host

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** While another host was off, a node handed over, and `up` exited with 1 and took every process with it.

**Cause.** `up` was still waiting for the plant to play, and took any ending for a failed start.

**Fix.** It follows successors while it waits, and gives their door a second to open. With `--host`, only a process that fails before it has ever
answered ends the start.

**Cost.** The end of a node is reported up to a second later.

**Test.** `Supervising` in `tests/app/launch/several_hosts.py`.
