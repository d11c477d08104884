# Naming frames from measurements

## Problem

The planner's margin was 2.5 ms and 8 us a route, fitted to Larkspur on one calm machine. On 16 CPUs, 17 of 20 salvos missed their frame and
renamed takes waited 7 s. On separate machines 18 to 45 of 45 missed. The one thing measured was the commit.

The floor for a cold Larkspur salvo is 22 ms, or 42 at p99 with the wait for the frame. With worst jitter and 0.3 ms a hop the planner's own
figure is 26, so a p99 of 50 leaves 4 ms for parsing, checking and every late wake-up.

## What is measured

The entry carries a forecast: when the entry and the media should be at the last node, by the plant file. Nodes report how much later they were.
Every replica hears that, so a new leader starts informed.

**When has the media come?** Three ideas were dropped before any was built. "The frame is complete" is bounded by live capture, so a longer margin
names a later frame, which completes later, which lengthens the margin. "No packet is overdue" needs the flow's transit time, and batching holds packets
on purpose. "The first packet of any kind" is often a live one that overtook the backfill. So only backfill is timed: the moment at which it
brings the first packet of the first frame still of use.

**The entry is timed by the best replica, to the farthest node.** A node's first push comes from its own room, but fires nothing unless that
replica could reach all the others.

**The first salvo has no history.** So every process reports its eight longest stalls of the last 4 s, and nodes report their round trips.

## From measurements to a margin

The wait for the frame is free margin, 10 ms on average. A step that is *x* past the margin misses with chance *x*/20 ms, so a calm plant's margin
can lie inside the spread, and a rare 10 ms stall costs nothing. For stalls this gives a closed form: one of length *L* exposes
(*L* - *m*)^2 / 40 ms of time, and *m* is the least at which the salvo's processes are exposed for a thousandth of the window. For salvos, the tail is fitted as
exponential from the median and the 90th percentile. That fit rests on about 30 salvos, so it misses more often than it aims to: the unit test allows 0.2% for
a normal spread and 0.5% for an exponential one.

| Tried | What happened | Now |
|---|---|---|
| rise at once to any late salvo | one 40 ms disk stall gave the next take a lead of 90 ms | the worst sample counts only as the second worst, plus two frames for salvos of over 15 |
| a half-life of 20 s, and up to twice the spread past the worst sample | on a real Zen 3 the entry's margin for 500 routes reached 44 to 48 ms with a median of 12, and salvo p50 was 81 ms | 40 s, once the spread, and at most the prior plus twice the worst of the last four. Not timed again at full size |
| add every node's round-trip excess | 1 to 2 ms on every big salvo on a calm day, which the salvos' own samples had already | only past 2 ms |
| leave a node behind once its margin passes two frames | in `slow-machine` the slow nodes' margins are 42 to 47 ms, so 11 or 12 takes in each run were failed on purpose | only if it would probably miss even then |
| give such a node's take its later frame as its place in the order | `salvo-failover-worse` saw it undo a later take | it keeps the salvo's place, as a renamed take does |
| take a round trip from every answer | replayed answers made a sound node seem 50 ms behind, and salvos left it | only from the first answer to a report |

Tighter leads also uncovered an older fault, in 2 of 11,500 calm takes on a small plant. A router that had left a stream and joined it again held back a request for its past, because it still
awaited the answer that it had thrown away.

## Name at once, or when the nodes are ready

`experiments/naming/` has the other two designs. In **ready**, nodes tell the leader when their media has come, and only then is the frame named.
**Blend** does that only while the media's margin is over 12 ms. These are a quarter Larkspur in simulation, with costs for computing, 50 s and one seed each,
before all but the first change above. Each cell is salvos failed of 25, then p50 and worst in ms.

| Weather | At once | Ready | Blend |
|---|---|---|---|
| calm | 0; 34, 50 | 0; 45, 54 | 0; 34, 50 |
| 4 CPUs | 0; 42, 54 | 0; 50, 62 | 0; 39, 53 |
| `stormy` | 0; 51, 62 | 0; 56, 88 | 0; 56, 88 |
| `slow-machine` | 1; 67 | 1; 75 | 1; 75 |

The failures in `slow-machine` were all nodes left behind. On 16 drawn plants, of 957 takes, 1, 5 and 1 failed, and p99 was 5.4, 6.8 and 5.4 frames over the floor.
Full-size Larkspur on real processes, on 32 Zen 3 cores, before sending by slots, one run each:

| Run | Seconds; withheld; cores | Salvos failed | p50, worst | Singles failed |
|---|---|---|---|---|
| calm, at once | 50; 4; 16.7 | 0 of 24 | 81, 91 | 37 of 2,410 |
| calm, ready | 20; 0; 12.2 | 0 of 10 | 63, 73 | 0 of 974 |
| `stormy`, at once | 36; 2; 15.9 | 0 of 18 | 70, 86 | 3 of 1,751 |
| `stormy`, ready | 24; 1; 15.6 | 1 of 12, by a marked frame | 94 | 0 of 1,165 |
| 22 CPUs, at once | 24; 0; 17.4 | 2 of 12 | 123 | 21 of 1,165 |

The two calm runs cannot be compared, as their cores show: the host was far slower in the first. In the second, the leader also worked out the lead that naming
at once would have needed: 36 ms, against 43 to 45 for waiting.

With all but the last change in the table, and sending by slots, a quarter Larkspur ran on real processes on 8 cores, for 30 s each with 1 to 3 s withheld:

| Weather | Salvos of 125 failed | p50, worst | Singles failed, of 379; p99 |
|---|---|---|---|
| calm | 0 of 15 | 44, 59 | 2; 48, or 37 for a source in the room |
| `stormy` | 0 of 15 | 56, 70 | 0; 55 |
| `slow-machine` | 0 of 15 | 79, 89 | 0; 87 |

Both calm singles had their entry in time, but marked late. One route cannot be split, so its push is no longer marked.

**We had guessed that the media was the uncertain step. It is the entry.** The media of 500 routes was 4 to 10 ms later than its forecast in every run. The
entry was 5 to 12 ms late, 25 on 22 CPUs, and sometimes 30 to 70, and nearly every miss said that it had left its replica late. Waiting for readiness puts that step after the
fetch, where naming at once hides one behind the other, and so it lost in every weather. The blend gained 1 or 2 ms on 4 CPUs and lost as much as waiting did in a storm. They were not compared on separate machines.

So 50 ms at p99 is met only in simulation. On real processes the registry's own time for a big entry is what is left.

## Misses feeding misses

A miss made the node report at once and every 25 ms, the leader probe every 10 ms, and each wake-up of the leader walk the salvo's routes again. The new frame
added 12 ms, fourfold each time, to 768. Now reports and probes grow rarer while a miss stands, the leader rests between looks in proportion to their cost, and 32 salvos
at most are being renamed. The new frame has the measured margin, so its extra need only double, and it is not named while the media is still on its way.

## Special cases

| Case | Fate |
|---|---|
| three quarters of the noise for a head start; 5 us a route for checks | deleted: they are measured |
| the farther follower sets the entry's time | the second soonest replica does, so a distant one costs nothing |
| second hints | kept, and followers now give them for the leader too. The leader's own cold salvos had waited for entry + fetch, 34 ms |
| the leader's word | kept: only another process can see that hints left late |
| `skim`, and no hints past 1,000 routes | kept: they save computing, which no margin does |
| `kMoving` | kept: it foresees a change that no measurement has yet seen |

Second hints have since been deleted, and the margins changed: see [a salvo's timeline](take-timeline.md).
