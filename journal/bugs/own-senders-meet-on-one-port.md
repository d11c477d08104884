# The plant's own senders met on one port

Found on real processes by a model that tested the connectors, and had written none of them.

**How it showed.** With no groups allowed, `"auto"` gave every sender port 5004 of its own host.

- A third-party receiver that was switched from cam2 to cam3 got both, interleaved.
- `apply` then added a source with `input = 5004`, and cam2 aired under its name, as `live`.
- A locked destination had its `output` there, and its recording was 93% cam2.

**Cause.** A port moved only past the inputs of the moment. An earlier fix dropped the plant's own packets at spares, but not at inputs from the plant file.

**Fix.** Those inputs drop them too, and a port moves past outputs as well. A unicast port that a sender keeps is made known as its group would be, so `"auto"` passes over it on any node of that host, and the registry refuses a choice that has just been overtaken.
Senders of different essences still share a port, since their payload types tell them apart.

**Test.** `nmos_node.SharedPorts`.
