# Two senders on a port changed places

Found on real processes by a model that tested the connectors, and had written none of them.

**How it showed.** Two senders shared a unicast port, each under its own id.

- If their SDPs differed in offset or source filter, each could air as the other.
- A hand-over of their node failed after 20 s.
- After a kill, their receivers could swap senders, as `live`.
- A multicast group was silent on a second spare, under another id.

**Cause.** [The rule that tells them apart](next-sender-on-a-port-airs-as-the-last.md) held only between spares with equal bindings. What it had learnt was neither handed over nor stored.

**Fix.** It holds between any two spares that could both play the packet. A newcomer goes to one that names its host, and otherwise to the latest. What each has taken for its sender is handed over. A group is exempt.

**Three more, fixed later.** Each test failed without its fix.

- The kill. Each spare's senders are kept in `senders/NODE`, in the lines that registered senders use, with the stream's tag. A spare that is bound with that tag starts with them. A kill before the write ends still loses them (`KilledNode.KnownIssue*`). To play nothing until then would let a slow or full disk mute every new stream.
- A receiver that went to B before B sent played A once A's spare was released, and kept it after B started. Barring A would mute a renamed sender for good.
  B's spare now notes whom it was refused, and any other sender displaces those. Once the two have run side by side for 0.5 s, A does not stand in for B either.
  Only the first stream that A's spare heard is noted, since a later one may be B's already. Nor is one that a spare had only borrowed, or going back to A would let B displace it. A stream that is sent twice to one port is exempt.
- A sender whose source port changed was a newcomer, so an idle id got it. Its SSRC alone cannot tell, since two senders may share one.
  If its host, SSRC, numbers and timestamps run on, it now stays with its id, unless the old port goes on sending.

**What the first fix broke**, as a model that tested it found. Both are between ids whose SDPs differ.

- A sender that restarted went to an idle id, and its own fell silent. The packets are those of one sender stopping and the other starting, so both ids now play it, as they did before.
- An id that named its sender's host was silent, if that sender had stood in for a stopped one from another host. It now takes the sender from that id.

**Cost.** A sender that really was renamed gives way to the next that sends to its port, and one stray packet can interrupt it. Up to then, the requests and packets are those of a receiver that was connected first.

**Open.** A sender that restarts with a new SSRC still plays as an idle id, and only there if their SDPs are alike.
A plays as B until B starts, for the same reason. It also plays on if it had restarted under its own id, if the receiver was disconnected in between, or if the node restarts before B starts.
[A later page](known-sender-loses-its-id.md) has four more.
A list of past senders for the whole node would cover a disconnection. It was not built: every device that comes back under a new id would then give way to a stray, however much later.

**Tests.** `nmos_node.UnlikeFiles`, `TwoOnAPortHandOver`, `GroupUnderTwoIds`, `TwoOnAPortCrash`, `ReceiverFirst`, `MovedBesideAnIdleId`, `RestartedBesideAnIdleId`, `RestartedAsAnIdGoes` and `NamedHost`. `DisconnectedFirst` and `RestartedAsAnIdleId` are expected to fail.
