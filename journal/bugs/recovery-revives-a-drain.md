# A forced recovery brought back a drain, and blacked out outputs

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The surviving replica had missed the end of red's drain, and blue had since been stopped. `recover` said that nothing would change, and every output went black.

**Cause.** Routes and locks are adopted from the nodes, but drains came from the old log alone.

**Fix.** Unless the log is known to be whole, a recovery or restore lifts the drain of each router that the map of links shows to be carrying media.

**Cost.** None. A node's drain that has ended may still come back, which refuses takes and changes no output.

**Test.** `Upkeep.AForcedRecoveryKeepsOnlyTheDrainsThatStillStand`.
