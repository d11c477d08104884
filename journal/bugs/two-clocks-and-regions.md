# Sound from a second clock is muted at a region's edge

Found by the first drills of [regions](../regions.md). Both are open, and neither happens where every source keeps host time.

**Across a tie line.** A testimony names a witness and its ports by ids that mean nothing in another region, so none crosses. Without it, a venue that stepped whole could play out of step in the next region.
So a border router voids the confirmation in every stamp that comes in, and a route on two clocks, one of them another region's, is muted. The take's answer warns of it.
The cure is to translate testimony at the tie line, as labels are, for the processes that the importing region holds.

**When a region returns.** One that is cut off for longer than the root's timeout takes a root of its own, and goes back to the plant's when a tie line returns. In the one run that was traced to its
frame, a route on two of its own clocks was marked `clock_bound` for one frame, 0.8 s after a cut of 8 s. The likely cause, not confirmed, is that the two clocks change tenure a moment apart,
while the bridge between the tenures has grown past one sample.

**Tests.** `drills.KnownIssue.two-clocks-across-a-tie-line`, `drills.KnownIssue.region-rejoins`.
