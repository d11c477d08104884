# A cancelled activation recolours a resting spare

Found by a model that tested the clients and had written none of them.

**How it shows.** An activation was scheduled an hour ahead, for a spare's own stream with another colour, while nothing played it. The spare took the colour at once and kept it after a cancel. A saved salvo was then refused it.

**Cause.** An input has one value, which holds at once. [An earlier fix](every-picture-is-called-bt709.md) covers only a spare that plays.

**Why 0.6.0 left it open.** Leaving a resting spare its colour too would mislabel the stream whenever such an activation is not cancelled, which is more usual. Inputs would need scheduled values. That was not built.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `nmos_node.SpareColour`.
