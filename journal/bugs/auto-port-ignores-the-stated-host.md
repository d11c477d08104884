# Senders that were given a host, and no port, all sent to 5004

Found by a model that tested NMOS and had written none of it, on real processes.

**How it showed.** A controller stated `destination_ip` and left the port alone, or as `"auto"`. Two senders then shared a port, and a third sent to that of a `live` output.

**Cause.** The port was chosen for the node's own address, which the stated one then replaced.

**Fix.** The port is chosen for the address that the stream goes to. A first version moved a playing sender at its next activation, since `/staged` keeps `"auto"`. It now keeps its port.

**Open.** A node is told only of the ports that other nodes' senders use on its own host. So senders of two nodes can still meet at a third host. Mending that means telling every node of every unicast sender, and was not tried.

**Test.** `nmos_node.StatedHost`. Its case of two nodes is expected to fail.

**A second tester** found that a paused sender lost its port, which is mended. Senders that are given the host while off still share one, since the port then counts as stated. That is expected to fail too. It also saw a stated 5004 on the node's own host become 5008 once another sender had taken it, since such a leg counts as automatic. `/active` gives the port in use.
That is open (`StatedPort.KnownIssue*`). A controller may only have restated what it read, and to keep the port would then send two streams to one receiver, which is worse.
