# An activation whose time was past could not be cancelled

Found by a model that tested the clients and had written none of them.

**How it showed.** It got 202, for a frame 1.5 s off. Its cancel got 500, "the salvo was rejected", and it cut.

**Cause.** The node sends such a salvo again under another id, and cancelled the first.

**Fix.** It cancels the one that the stored value belongs to.

**Test.** `nmos_node.LateActivation`.
