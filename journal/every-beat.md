# Crossing every link at every beat

**The problem.** Most links that join sources were crossed every 6.7 to 7.7 ms, just within the 8 ms of the shortest blip. So a blip often left one message, which cannot be told from noise.
And one noisy message or late wake-up left a gap, which muted sound while the other plane had a fault. Four rules chose links to cross more often: long ones, a site's uplinks, lossy ones, and all of them after a slip.

| Option | Cost |
|---|---|
| void the frames around each stall or reroute | mutes a calm plant, whose hosts wake late, and reroutes, which are promised to cost nothing; not built |
| a fifth rule | cannot help with a fault's first moments; not built |
| **cross them all at every beat** | 72,000 clock datagrams a second on Larkspur, where there were 43,000 |

The four rules are gone. A blip of 8 ms now meets two messages each way, in an order that no reroute gives.

| | Before | After |
|---|---|---|
| real processes: 50 blips beside a reroute, and 120 in a source's stall | misaligned | none, in one run of each |
| seeds of the `clocks` theme that fail, of 1,494 from 611,000,000,000 | 20 | 9 |

Ten expected failures now pass, and are ordinary drills. More messages also move a seed's noise, so some may pass by chance: `noise-in-both-planes` and the two of a long link were not traced.
Two others [did pass by chance](bugs/root-stands-down-for-anothers-step.md), and are expected to fail with other noise.

**Guessed wrongly.** That the cost would not show. `drills.runaway-client`, which starves a plant of CPU, failed. Its plant has one source node, so no route has two clocks, and such a plant keeps the slower pace.
The CPU that the messages cost on real processes was not measured. [The model](bugs/reports-of-lost-frames-feed-an-overload.md) charges a quarter of Larkspur 0.07 of a CPU more.

**Tests that changed.** `Larkspur.LocksQuickly` allowed 62,000 datagrams a second, and now allows 75,000: that is **looser**, so `Larkspur.KnownIssue*` keeps the old limit. `Twins.Limit` stalls the router too, since a source's stall alone no longer hides a blip.
The timings of `drills.Limit.frame-is-due` pass, and are kept as `drills.venue-steps-by-its-one-paths-growth`. Drawn timings still misalign 5 frames in 80 steps, and the limit's drill has those.
