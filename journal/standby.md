# Standby sources

## The problem

A cold Larkspur take spends 16 of its 26 ms going from the core to the farthest venue and back. Nearly every big salvo has such a route, and waits for it.

## Who decides

Routers could read the list from the plant file, but a router knows nothing of the load two links upstream. Reserving standby flows like routes would let them refuse
a real take. So the replicas work out each router's list, reserve nothing, and withdraw the list while a link would be too full with it. The rest is for a take
that arrives before the flows have stopped. A single salvo that fills more than that can overload the link for a few milliseconds.

The planner counts on a standby flow only once its router has reported that list as flowing, so a restart or a withdrawal costs time and no miss. Naming all three core routers would
have tripled the wide-area load, so each flow goes only to those that some destination's path would use.

With every source named, on real processes, a quarter Larkspur's 15 salvos took 31 ms at the median and 38 at worst, against 44 and 59. All of Larkspur had 50 and 57 in one run, where the entry set the frame.

## The cheapest part that gains

These are simulated, with a cost for work: `tenth.toml` with a link offset of 40 ms and no metered link, on 32 CPUs, with 32 salvos of 100 routes in 16 s of one seed. No take failed, and every frame was clean.

| Kept | Big salvos: median, slowest, ms | Small salvos' p99 | The slowest single | Bytes sent |
|---|---|---|---|---|
| nothing | 40, 49 | 48 | 35 | |
| all, at each venue's own red border | 38, 48 | 45 | 35 | +1.6% |
| all, at the core, on both planes | 24, 34 | 34 | 31 | +4.4% |
| all, at the core, on red | 24, 34 | 34 | 31 | +2.2% |
| all, at the rooms, on red | 24, 34 | 34 | 31 | +8.9% |
| **the three farthest venues', at the core, on red** | 24, 34 | 34 | 31 | +0.6% |
| the two farthest | 26, 41 | 39 | 31 | +0.4% |

So one plane is enough, and nothing is gained by coming nearer than the entry's own way. The model's cores stayed within 1.5% in every row. It is cheap because most sources are watched already.
Keeping only the popular or recent flows was not built, since a salvo waits for its coldest.

The default is therefore to keep one plane of each flow at the router farthest upstream that is still within 5 ms of the destinations. That gave 22 and 34 ms in 16 salvos. **[On a calm real host](figures-0.9.md#standby-alone) singles and small salvos gained, but big salvos did not.**
It applies only where the links carry most of those flows already, so a plant with many idle sources gets none, and no link's traffic more than doubles.

## A wrong guess

At first it stopped only for a `full` process, as named flows do. On `thin-on-hosts.toml`, with four hosts losing 65% of their time, two seeds then failed 4 of 47 big salvos and 5 of 261 singles, against 2 and 3 without it.
Stopping for any strain made that 2 and 5. The counts are too small to say whether the singles are chance.

## Limits

A router's list goes or stays whole, so one strained venue stops it for all that share that router.

The seeded search's plants have too few flows for it. With the least number set to one, two more of 500 seeds ended a plane short. The scenario of one, 1799730000000047, does that for 4 of 220 draws of its noise without standby, and for 6 with it. The cause was not traced.

## The rules in detail

The router is within 5 ms of the destinations, by the delays in the plant file. It keeps its flows only while:

- they are at least 32, and their links carry 60% of that traffic already, or 50% once they flow;
- no link on their way would be over half full, or has lost packets in the last minute;
- no process on their way has been strained in the last 10 s.
