# A sender on "auto" streamed into an input of its own node

Found by a model that tested the clients and connectors and had written none of the code.

**How it showed.** A take to a third-party receiver enabled cam1's sender, towards its node's port 5004. A source had its input there. When that
source's sender next restarted, its destinations played cam1, as `live`.

**Cause.** "auto" took no notice of inputs.

**Fix.** The port moves past any that an input of the plant, or a spare of that node, listens on.

**What it does not cover.** An input that is later pointed at the port of a running sender gets that stream, which may be what was meant.

**Tests.** `nmos_node.AutoPort`.
