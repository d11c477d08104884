# A cancelled activation recolours a resting spare (open)

Found by a model that tested the clients and had written none of them.

**How it shows.** An activation was scheduled an hour ahead, for a spare's own stream with another colour, while nothing played it. The spare took the colour at once and kept it after a cancel. A saved salvo was then refused it.

**Cause.** An input has one value, which holds at once. [An earlier fix](every-picture-is-called-bt709.md) covers only a spare that plays.

**Why it is open.** Leaving a resting spare its colour too would mislabel the stream whenever such an activation is not cancelled, which is more usual. Inputs would need scheduled values. That was not built.

**Test.** `test_known_issue_a_cancelled_activation_*` in `nmos_node.SpareColour` is expected to fail.
