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
