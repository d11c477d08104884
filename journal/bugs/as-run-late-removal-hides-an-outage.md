# A cut-off node's late `removed` hid an outage on another node

Found by a model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** `apply --force` moved an output off a cut-off node. It went black on its new node, and the old one then returned. An export that began after that had no line for it.

**Cause.** The outages under way were kept by destination, so the old node's line ended the new node's run.

**Fix.** They are kept by destination and node.

**Test.** `LoggedEdition.ALateRemovalEndsNoOutageOnTheNewNode`.
