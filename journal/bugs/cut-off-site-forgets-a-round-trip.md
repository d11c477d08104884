# A site that restarted while it was cut off forgot a first round trip

Found by a model that tested [the fix for restarts](restarted-end-keeps-a-passing-round-trip.md) and had written none of it.

**How it showed.** A link inside a venue had grown by 100 us one way, and its sound was rightly muted. Both ends restarted while the uplink was out. Every frame then played 50 us out, as `proven`, for good.

**Cause.** The ends measured afresh before they heard the core, which kept the first figure. A figure that was handed back counted only until the link had been measured, and the new one then replaced the core's copy.

**Fix.** Each figure travels with its age, and the older wins. A neighbour keeps it against a younger one, and an end takes it whenever it comes, from a neighbour or from the other end.
Ages need no common time. We also thought of marking a figure as measured afresh, but every figure is that at first.

**What failed.** A margin of 0.4 s between ages. Copies that had crossed a link of 290 ms then passed for different measurements (`drills.seed-1100086481`). So did one that went back and forth while its link warmed up,
and lost some age each time (`seed-810008465`). A copy now keeps the greater age.

**Cost.** A Sync has room for seven figures each way, where it had ten.

**Left.** While the site is cut off, nothing in it knows the first figure, so its own routes count on the new one, as in a plant that starts whole. To mute until every neighbour is heard would mute any plant that starts with one down.
A figure that was measured under 1.5 s before the new one can still be replaced, as can one that is cut off for a hundred times as long as it had been known.

The figure is also lost if the neighbours that keep it restart within about 0.1 s of both ends, before they can hand it back.

In both cases every message that the two ends get is what they would get if the link had been that asymmetric from the start, so no measurement can tell. Only a copy on disk, or at clocks further off, could.
Neither was built. Routers keep no figures on disk, and one that did would leave no way to have a recabled link measured afresh by restarting. Further copies do nothing for a site that is cut off.

**Tests.** `drills.site-restarts-in-a-cut`. What was left is closed by [a copy on disk](../clock-gaps.md), which replaced the neighbours' copies.
