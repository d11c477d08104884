# A change that added an input on a taken port kept the plant from starting again

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** `apply` accepted it, and the source was absent. At the next start the node ended on that port, and `up` with it. Any file that the
plant had run resumed that edition.

**Cause.** Only the ports of links were tried before a change, and a node that starts insisted on every input.

**Fix.** A change is refused if an input would have one of the plant's own ports, or one that is taken on the replica's host. A node on a later
edition starts without such an input, and tries its port once a second.

**Cost.** A change that was accepted may now be refused.

**Test.** `InputPorts` in `tests/app/launch/several_hosts.py`.
