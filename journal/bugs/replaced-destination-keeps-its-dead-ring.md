# A replaced destination kept its name in a dead ring

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A node's only destination was replaced while the node was down. A reader that searched by name found the old entry, and waited for ever.

**Cause.** A node with none of its first destinations left did not open its first ring.

**Fix.** It opens the ring if it ever had one.

**Cost.** That ring stays mapped.

**Test.** `UpkeepOfRings.*` in `editions_test`.
