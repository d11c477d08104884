# Two senders on a port changed places

Found on real processes by a model that tested the connectors, and had written none of them.

**How it showed.** Two senders shared a unicast port, each under its own id.

- If their SDPs differed in offset or source filter, each could air as the other.
- A hand-over of their node failed after 20 s.
- After a kill, their receivers could swap senders, as `live`.
- A multicast group was silent on a second spare, under another id.

**Cause.** [The rule that tells them apart](next-sender-on-a-port-airs-as-the-last.md) held only between spares with equal bindings. What it had learnt was neither handed over nor stored.

**Fix.** It holds between any two spares that could both play the packet. A newcomer goes to one that names its host, and otherwise to the latest. What each has taken for its sender is handed over. A group is exempt.

**Open.** No fix of these was built, for lack of time.

- The kill. The node could keep each spare's sender on disk, as it does for a source that takes a registered sender.
- A receiver that goes to B before B sends plays A once A's spare is released, and keeps it after B starts. Barring A would mute a renamed sender for good.
  A newcomer could displace it instead, but only if it was the first stream that A's spare heard: that spare may have taken B's stream already.
- A sender whose source port changes counts as a newcomer, so an idle id gets it. Its SSRC alone cannot tell, since two senders may share one. The packets could be withheld until the old port is heard again, or has been silent for 0.2 s.

**Tests.** `nmos_node.UnlikeFiles`, `TwoOnAPortHandOver` and `GroupUnderTwoIds`. `TwoOnAPortCrash`, `ReceiverFirst` and `MovedBesideAnIdleId` are expected to fail.
