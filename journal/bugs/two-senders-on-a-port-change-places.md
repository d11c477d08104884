# Two senders on a port changed places

Found on real processes by a model that tested the connectors, and had written none of them.

**How it showed.** Two senders shared a unicast port, each under its own id.

- If their SDPs differed in offset or source filter, each could air as the other.
- A hand-over of their node failed after 20 s.
- After a kill, their receivers could swap senders, as `live`.

**Cause.** [The rule that tells them apart](next-sender-on-a-port-airs-as-the-last.md) held only between spares with equal bindings. What it had learnt was neither handed over nor stored.

**Fix.** It holds between any two spares that could both play the packet. A newcomer goes to one that names its host, and otherwise to the latest. What each has taken for its sender is handed over.

**Open.** The kill. The node could keep that on disk, as it does for a source that takes a registered sender. That was not tried, for lack of time.

**Tests.** `nmos_node.UnlikeFiles` and `TwoOnAPortHandOver`. `TwoOnAPortCrash` is expected to fail.
