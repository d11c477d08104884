# Plants drawn from a seed

## The problem

Every figure came from Larkspur. One other plant of its size, on 369 processes with a few 10 ms monitors, played 11% of its frames and failed every salvo.
Nothing in the tests could have shown that, since they all ran on the plants that the product had been fitted to.

## What is drawn, and how

`lab/drawn/` writes the text of a plant file, and the product's own loader reads it. Building a `Plant` directly would have been shorter, but real processes need a
file, and a failing seed can be written out, cut down by hand and run again with the same traffic.

It takes two passes. Link offsets depend on distances ("tight, for nearby sources"), and first routes on link offsets. So the network and sources are written and
loaded first, and destinations are drawn against that plant.

A small plant keeps more than its share of processes: their number goes by the square root of the scale, and is at least 24. Scaled evenly, a fiftieth of 60 to 400
processes is one star with a node on it, which tests nothing. At 0.02 a seed takes 3 s of CPU for 4 s of traffic.

## Who says that a take is valid

A valid take that is refused has failed. So the traffic must ask only for valid takes, and somebody must say which those are.

| Option | Why not |
|---|---|
| Ask admission | It would be its own judge: the flat 8 ms would have passed with no take failed. |
| Ask for everything, and judge each refusal afterwards | Most takes of a tight monitor are then refusals, which cost nothing, and nearly every big salvo would hold one. |
| **A rule of the lab's own** (`lab/workload/reach.h`) | Chosen. The path's worst delay, 0.5 ms a process, one audio packet, 1 ms in hand, and 3 ms for two clocks. |

The rule is a demand on the product, and changes only as a test does. With it, 13 of the first 20 seeds had refused takes, all for the 8 ms.

Breakaways were the awkward part. Whether one is valid depends on what the destination shows, and operators 150 ms apart can overtake each other. Tracking what
was last asked for would have failed a take now and then for no fault of the product. Instead each destination is of one of two kinds for the whole run: it takes any source
in reach and no breakaways, or only sources that are in reach on two clocks, and breakaways too. Where everything is in reach, as on Larkspur, the traffic is what it was, draw for draw.

## The floor

The judge works out each take's floor from the delays, the leader of the moment, and which processes had each flow then (those on the paths to the nodes that showed it).
Take times of plants that are 0 and 150 ms across cannot be pooled, but frames over the floor can.

## What it found at once

My guess was that drawn plants would break promises: long rings of clocks, 0.125 ms packets, 23.976 beside 59.94. In the first 88 calm seeds no frame was lost, and in 32 with a router, a
node and the leader killed and a clock stepped, one history entry was wrong, which the seeded search had also found. What they showed was refusals and slowness:

- takes refused for the flat allowance, and for one slow plane ([readiness](readiness.md));
- a 99th percentile of 1.5 to 12 frames over the floor. Near plants waited for the house frame and then again for each destination's own, which Larkspur hides because its link offset is
  exactly two frames.

## What they found in the speed work

They paid for themselves once the tick and the planner were being replaced. Each of these passed Larkspur and the seeded search.

| Change | Seeds | Cause |
|---|---|---|
| media in slots | 1 of 40 at the limit | A hurried data flow waited 0.7 ms for an exchange that it did not need, and so skipped its one packet. |
| | 1 of 120 | With 4 ms audio, another route's hurry sent the frame's last packet before the clock was confirmed. The next packet missed the slot. |
| | 3 of 120 | A source asks all its parents at a frame's end, and until they answer its stamps vouch only to the older one's last check. That could be before the middle of the frame, and a data flow sends just then. It now asks them all after the middle too. |
| | 2 of 150 | A hurried cue with no media went round a ring of routers for ever, since hurries are known by port and different flows closed the cycle. The simulator spun until it had 14 GB. A bare cue is no longer repeated on a port within 1 ms, which halved the CPU of one such seed. A ring with a longer lap can still carry one cue round. |
| offers of cold flows to far nodes | 4 of 100 | The offered past came late or not at all, and the salvo split. |

I suspected the paths for the far plants' tail, since the way with the fewest hops round a ring may be much the slower one. Sorting 65 seeds by their 99th percentile put only two rings among the worst ten, so paths were left alone.
The three slow takes that I traced were the planner's cover for a replica that dies while it hints: a salvo from a follower was given the time for the leader to hint again, which is one more round trip.

A salvo names one house frame, and each route cuts on its own first frame from then. Where link offsets differ by part of a frame, or rates differ, the last route may wait almost two frames even with no delay at all.
So on drawn plants the 99th percentile cannot come within 1.5 frames of the floor while a salvo's routes share one instant.

## Figures along the way

Simulated, at scale 0.03 for 8 s a seed, with all takes pooled. The first two rows have the same seeds and operators only beside the replicas. The others have operators in every site, and fresh seeds but for the fourth, which includes the third's.

| The product | Seeds | Takes failed | Frames over the floor, p50 and p99 | Seeds that muted a frame |
|---|---|---|---|---|
| ticks, with the new admission | 100 | 0 of 5,089 | 1.66, 12.06 | 0 |
| frames named from measurements, first draft | 100 | 4 of 5,085 | 1.10, 3.95 | 0 |
| slots, with the old planner | 120 | 0 of 5,839 | 1.66, 16.08 | 5 |
| the same, with the three mutes above mended | 200 | 0 of 9,719 | 1.69, 16.08 | 2 |
| slots and the new planner (78153af) | 100 | 0 of 4,654 | 1.19, 9.41 | 2 |

In the last row's mutes, a route that was not hurried counted on the slot after the frame's end for word of its clock, and the clock was not yet confirmed then.
