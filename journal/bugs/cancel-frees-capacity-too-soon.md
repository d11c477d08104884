# A cancelled take freed capacity that its node still used

Found by a model that tested the core and had written none of the code.

**How it showed.** A scheduled take held a link's last room. Its node was cut off, the take was cancelled, and another node was given the room. The
first node fired the take all the same, and untouched outputs lost frames until it was back.

**Cause.** A withdrawal kept no flows, so the accounts dropped them at once.

**Fix.** A withdrawal keeps its flows until its node confirms it. If the take had cut, what the node reports playing counts until the put-back.

**Cost.** A cancelled take at a dead node holds its capacity, as that node's routes do.

**Tests.** `registry.FullLinks.ACancelledTakeKeepsItsCapacityUntilItsNodeHasLetGo`.
