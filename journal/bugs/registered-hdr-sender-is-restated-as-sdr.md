# A registered HDR sender was restated as SDR

Found by a model that tested the clients and had written none of them.

**How it showed.** A source took a registered sender whose SDP said BT2100 and PQ. Its own sender and flow said BT709 and SDR.

**Cause.** An input's colour is read from its stored SDP, and such a source stored none.

**Fix.** A picture's SDP is stored when its colour differs from the stored one. Storing every edit would make a new grandmaster look like a new stream, which an undo skips.

**Test.** `nmos_node.SenderColour`.
