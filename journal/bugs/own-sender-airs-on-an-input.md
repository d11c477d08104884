# One of the plant's own senders aired in a foreign stream's place

Found by two models that tested NMOS and had written none of it.

**How it showed.** With no group allowed, a sender's `"auto"` is its own host and port 5004. It played as a foreign stream on that port: if the receiver came later, was on another node of the host, or was an input that `apply` had added.

**Cause.** Only senders kept off inputs, by what their own node knew, and its list of the plant file's inputs outlived an edition.

**Fix.** An input whose stream names a third party's sender drops packets with the SSRC of any of the plant's senders on its host. The list is made again for each edition.

Refusing such an activation was considered. But a sender may be pointed at an input on purpose, so a stream with no `sender_id`, or a plant file's input, still plays whatever is sent to it.

**Tests.** `nmos_node.OwnSenders`.

**What the fix broke.** A model that tested it found that a gateway which keeps the SSRC was silenced too. Only packets from the node's own addresses are now dropped.
