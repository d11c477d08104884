# After a venue's power cut, its two-clock audio stayed muted for good

The seeded search found it, as `not_healed`, in 19 seeds of 12,000.

While the venue is dark, a router in the room becomes the clocks' root. A router took the root back only if it was more central, by hops.
A slate on a room's node makes the two sites' routers equally central, so the root stayed. Links of unstated delay lay between them, so each of the venue's clocks had a bound of milliseconds.

Where such links alone make its bound too wide, a router now takes the root from any that ranks after it. Ranks are fixed, so the root cannot go to and fro.
To do that everywhere would add a change of root to each restart of the first router, and gain nothing.

The test is seed 1799595580000994.
