# A node's stall of 0.4 s had an all-or-nothing salvo rejected

Found on real processes by a model that had written none of it, while it tested the order of cues.

**How it showed.** A node was stopped for 0.4 s. A salvo that required all its routes was rejected after 0.3 s, with "no path carries". The manual says that it waits about 1.2 s, and
0.6.0 accepted it. Sheets and saved salvos require all by default.

**Cause.** Such a salvo is armed in rounds of 300 ms, and is checked again before each. The stall took the node's links down. The check excuses an outage that begins once a route has been
found valid, but a round that fell short passed nothing on, lest a frame be named from its answers.

**Fix.** The planner is told the two things apart: which routes were found valid, and what the nodes answered. A further round gets the first alone. Its plan can only be armed, and never
proposed, so nothing cuts until every node is ready.

**Cost.** If the node has died, the rejection takes the documented time, where it took 0.3 s. Later takes for the same destinations wait that long too.

**Tests.** `Arming.ASalvoThatRequiresAllOutwaitsAStallThatTakesALinkDown`, for a destination's node and a source's, and `NobodyCutsIfAllAreRequiredAndALinkStaysDown`.
