# Another device still aired under a departed sender's name

Found by a model that tested the clients and had written none of them.

**How it showed.** A source's device left the registry, and another registered for its port. That one played under the source's name for up to 30 s. If the first stayed registered but moved to another host, it never ended.

**Cause.** [The first fix](next-device-plays-under-old-name.md) acted only once the node's list lacked the sender, and only a full reading, every 30 s, shows a deletion. A sender whose new SDP could not be used kept its old legs.

**Fix.** Each second the node asks for the senders that it listens to, by id, and reads the whole list if one has gone. A sender whose SDP has no stream that its input would hear counts as gone.

**Weighed.** Reading the list when a newcomer appears misses the usual order, in which the first device's registration runs out later. Reading every sender's SDP at all times would have each node call every device.

**Cost.** Up to 16 small requests a second from each such node.

**Left open in 0.6.0.** A newcomer that sends at once is heard for about 3 s, and longer on a node with over 16 senders, since the node learns of a departure only by asking. No fix was tried.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `nmos_node.DepartedSender`, `MovedSender`, `Newcomer` and `Rival`.
