# The plant's own senders met on one port

Found on real processes by a model that tested the connectors, and had written none of them.

**How it showed.** With no groups allowed, `"auto"` gave every sender port 5004 of its own host.

- A third-party receiver that was switched from cam2 to cam3 got both, interleaved.
- `apply` then added a source with `input = 5004`, and cam2 aired under its name, as `live`.
- A locked destination had its `output` there, and its recording was 93% cam2.

**Cause.** A port moved only past the inputs of the moment. An earlier fix dropped the plant's own packets at spares, but not at inputs from the plant file.

**Fix.** Those inputs drop them too, and a port moves past outputs as well. A unicast port that a sender keeps is made known as its group would be, so `"auto"` passes over it on any node of that host, and the registry refuses a choice that has just been overtaken.
Senders of different essences still share a port, since their payload types tell them apart.

**What the fix broke.** The next tester activated a playing sender again, once a lower port was free. It moved there, and another sender was then given the port that its receiver listened on. A sender now keeps its port.

**Senders that were enabled together** still met, since only stored ports counted. There were four ways:

- A patch that stated no port took the one that `/staged` showed, as if a controller had chosen it. It now moves on if that is taken. A node forgets which staged ports were stated when it restarts, and then keeps them all.
- A node did not count its activations under way. It does now.
- The leader did not count its entries under way. An activation now waits for one of another node that has its port. The nodes of a host share out the later ports, so it loses at most one race to each.
- For a third party's take, the leader restated the port that `/active` showed, which made it a controller's own choice. It now sends `"auto"` unless a controller has stated that leg.

**Tests.** `nmos_node.SharedPorts` and `PortsOfTwoNodes`, and `test_senders_that_one_salvo_enables*` in `nmos_registry.EndToEnd.Rules`.
