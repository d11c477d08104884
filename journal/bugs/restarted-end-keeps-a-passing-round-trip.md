# Restarts left a link with the wrong first round trip

Found by the seeded search (seeds 810008465 and 1100086481), and by a model that tested the first attempt and had written none of it.

| How it showed | Cause |
|---|---|
| A link grew by 100 us one way, and its ends restarted within a fraction of a second. Sound then played 50 us out, as `proven`, for good. | Only the two ends held the figure, and one that had only been told it did not tell it back until it had measured. The grown path was taken for the first. |
| The same, if they restarted in turn while the link was cut, or were down at once. | Neither could tell the other. |
| A venue's routers restarted while its uplinks were rerouted, and the links returned to their first path during a cut. Two-clock audio stayed muted. | The figure from before the reroute was never told. |
| A link of 290 ms grew by 21 us each way for a second, and its far router restarted meanwhile. That plane's bound stayed at 23 us. | The same. |
| A router restarted beside a link of 165 ms, and its plane's bound stayed wide. | It turned the other end's figure into its own nanoseconds by a rate that was still 40 ppm out, which made 13 us. |

**Fix.** A process leaves both figures of each of its links, in its own nanoseconds, with every neighbour, and they hand them back. They ride in Syncs that have no advert, in room that was padding. A restarted end
tells what it has recalled at once. It still takes the other end's figure, which may have followed a reroute meanwhile, but goes back to its own if the link meets that.

**Why that cannot misalign.** A restarted end accepts only figures that it would have held had it not restarted.

**Cost.** Restarting both ends no longer has a link measured afresh, as it could not be told from an accident. That takes `fabric apply`, or a restart of their neighbours too.

**What failed.** In the first attempt an end kept taking the other's figure until one of its own measurements had met it. That also took over a wrong figure, and played misaligned (`drills.ends-restart-outer-first`).
To pass on a figure that has only been told would have mended the first row, and not the second.

**Since then.** Each end [keeps its figures on disk](../clock-gaps.md), and neighbours keep none.

**Tests.** `drills.ends-restart-in-turn`, `ends-restart-in-a-cut`, `ends-restart-together`, `restart-in-a-reroute`, `seed-810008465` and `seed-1100086481`,
`HiddenDelay.IsRememberedByNeighboursIfBothEndsRestart` and `ARouterWithManyLinks`.
