# An interlaced sender's change of phase played misaligned or torn

Found by a model that tested the connectors and had written none of them.

**How it showed.** It showed with a sender that sends both fields at once.

**Cause.** Its second field comes half a frame before its timestamp, which made every first field look late, and a change of phase look like a step. Any later
second field could complete a picture.

**Fix.** Arrival is measured at the beginnings of frames. A picture that comes as early as its timestamp says is no step. Two fields must be stamped at most
half a frame apart.

**What failed first.** A paced sender did not show it, at any phase.

**Tests.** `Phase.OfAnInterlacedSenderThatChangesIsFollowed` in `edge_test`.
