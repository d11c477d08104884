# "auto" left a sender on another node's group

Found by a model that tested the fixes and had written none of them.

**How it showed.** A sender was pointed at the group of one on another node, and then set to `"auto"`. It stayed. The fix that keeps groups apart across nodes made this.

**Cause.** A sender stayed on a group if it was the first known keeper, and its node was not told of the other.

**Fix.** A node is told who shares its senders' groups, and a sender stays only where it is alone. An `"auto"` that comes before the node's next grant [is refused](two-senders-get-one-auto-group.md).

**Test.** `nmos_node.SharedGroup`.
