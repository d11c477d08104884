# Busy hosts, slow machines and overload

## Problem

On a calm host three times too large, Larkspur was clean. On 16 CPUs, 17 of 20 salvos missed though the media played. With stalls of up to 24 ms, 0.34% of frames were late.
On separate machines, a room that lost a third of its CPU time was black for 10 to 30 s and logged nothing. Nothing in the project could repeat any of it.

Figures below are for a quarter of Larkspur's media on all its routers, unless they say otherwise. Real ones are single runs of 6 to 12 s on an 8-CPU virtual machine,
where one design took 5.2 cores and then 7.3. So only large differences count. The media path was rewritten meanwhile, so compare rows only within a table.

## Weather in the simulator

Stalls and squeezes are events, so one file drives real and simulated plants. A simulated turn is charged for its wake-up, messages and bytes, and waits in line for a CPU.
The prices come from Larkspur's profile: 60 us a wake-up with its small messages, and a third of a nanosecond for each byte at each end of a hop.

| Before any change | Simulated | Real |
|---|---|---|
| `stormy`, clean frames | 99.67% | 99.66% (all of Larkspur) |
| cores | 3.5 | 5.2 to 5.8 |
| cores, with runs and slots | 2.5 | 3.6 to 4.2 |

So it is right about stalls, and a third too kind about this machine's CPUs. It has no priorities, caches or second threads, and does not charge a replica for planning.
Questions of scheduling had to be run for real.

A turn is two wake-ups, one to take in and one to poll, so that playout sees the time that the backlog took. At first a clock message sent in the one was stamped in the other, and no clock ever locked.

## Why the room was black

A node empties its sockets before it plays out. If media comes faster than it can be taken in, each turn is longer than the last, until every frame is past due when its packets
are read. Nothing is lost on any link, so nothing is logged. Once turns pass 250 ms the node takes each for a leap of its oscillator, and writes nothing at all. There is no gentle
slope: at 99% of its CPU it is clean, and at 101% it is black for as long as that lasts. We reproduced this in simulation. We did not go back to the machines, so it is the likely cause there, and not a traced one.

| A node that needs about 0.07 CPUs has, for 4 s of 6 | Its frames clean, with both planes | Leaving one |
|---|---|---|
| 0.055 | 32% | 97% |
| 0.045 | 32% | 94% |
| 0.03, too little for one plane | 30% | 31% |

The simulator flatters that, because it charges a node by the bytes that come in. A real node spends most of its time on playout, which shedding does not touch. We stopped one for 95% of the time, for 4 s of 6,
and it was past saving: the plant's clean frames were 94.5%, 93.4%, 96.8% and 94.3% with both planes, and 94.9%, 94.3%, 94.6% and 97.7% with one. In one run at 93%, shedding was worse, 97.3% against 99.1%. So its gain on real processes is **not shown** for a lone node.
We also threw away, unread, the media that had waited for longer than the link offset. That gave 95.0%, 96.6%, 93.6% and 95.9% (96.1% at 93%), and turned late frames into black ones, so it was dropped.

Overload is told from stalls as CoDel tells a standing queue from a burst: a process that only stalls is on time in between. Shedding helps only the first kind.
The word is flooded, and a node sheds a flow's plane when *both* paths pass an overloaded process. That one rule covers the node itself, a source, and a machine that holds both of a room's routers.

| The whole plant has 2.4 CPUs of the 3.1 that it needs, for 3 s of 7 | Clean | Single takes failed, of 60 |
|---|---|---|
| no shedding | 59.9% | 46 |
| shed, and bring all back after a hold | 96.6% | 11 |
| **bring them back over 1.5 s, and send leaves at once** | 99.1% | 0 |

Most of the middle row's loss was the *return*. Leaves had also waited for a hello, 40 ms at each hop. With 1.8 CPUs the rows were 57.6%, 69.5% and 74.5%. In every row frames were clean within a second of the CPUs' return.
A hold that doubled up to 16 s was dropped, since protection then came back too late.

With measured leads too, a simulated plant that needs 2.5 CPUs had these for 2 s of 10. No salvo of five failed, and no frame was lost later than a second after.

| CPUs | 3 | 2.5 | 2.2 | 2 | 1.6 |
|---|---|---|---|---|---|
| frames clean during those 2 s | 100% | 97.9% | 91% | 80% | 2% |
| single takes failed, of 122 | 0 | 0 | 0 | 2 | 17 |

## Takes on a full host

Media threads ranked above those that carry takes, because replicas on media's CPUs had [once made salvos miss](salvo-tail.md). But a salvo fills every CPU with its own backfill just when its entry must be
committed and pushed. A miss keeps both flows, so it never ended.

| 8 CPUs | Single takes failed, of 100 | Cores |
|---|---|---|
| control below media | 92 | 7.7 |
| **control above media** | 0; 0 | 5.8; 5.2 |

A budget puts a replica back below media if it takes over 8% of the host, so that a flood of requests cannot cost frames.

Two of our own defences fed the overload.

| Defence | What it did on a full host | Now |
|---|---|---|
| [leave real time when late](overload.md) | Those that left were starved by those that had not. On 4 CPUs the replicas logged thousands of links going down and up. | Gone. A thread with more to do yields after each turn instead, where it could have kept its CPU for 100 ms. A later run, pinned and on 5 CPUs, logged nine. |
| let go of a CPU when late, and cue an understudy | Everybody is late, so everybody moves. On 5 CPUs 80.7% of frames were clean with both, and 97.0% with neither. | A thread lets go only if a quarter of the host is idle. Understudies keep to the spare CPUs. |

We also pinned hosts that are too crowded for the 55% rule, with a tenth of their CPUs spare, since the quarter plant took 3.4 cores that way against 4.1. **That was wrong**, as all of Larkspur showed, and it is gone.
Probably the judge, the replicas and every control thread did not fit in the one or two spare CPUs. The pinned runs on 16 and 20 CPUs also had 14 and 5 reports of `lost_change`, which we did not examine.

| Larkspur on Zen 3, one run of 10 or 12 s each | Salvos failed | Singles failed | Clean | Cores |
|---|---|---|---|---|
| **20 CPUs, not pinned** | 0 of 5, p99 128 ms | 51 of 485 | 99.998% | 16.7 |
| 20, pinned | 5 of 5 | 377 | 90.3% | 14.3 |
| **16, not pinned** | 4 of 6 | 166 of 575 | 95.2% | 13.5 |
| 16, pinned; with a fifth spare | 4 of 6; 4 of 6 | 324; 238 | 90.2%; 94.5% | 13.0; 13.3 |
| 14, pinned | 5 of 5 | 204 of 484 | 97.3% | 11.4 |
| 12, pinned | 5 of 5 | 355 of 485 | 83.3% | 10.5 |
| 10, pinned | did not finish in 50 s | | | |

So **the aim for 16 CPUs is missed** on that processor. Unpinned, Larkspur needs 16.7 of its cores before the judge, so 16 is a true overload that no ranking can cure. The curve bends only because planes are shed.
Ranking, too, was shown to matter only before media moved in slots: afterwards, on 6 CPUs, the quarter plant failed 3 and 1 singles of 100 with it, and 0 and 1 without.

On all 32 CPUs, `stormy` failed 0 of 10 salvos (p99 92 ms) and 4 of 974 singles in 20 s, with 99.862% clean. `slow-machine` failed no take in 12 s, with 99.908% clean. A salvo of 8,100 routes,
which is every one that ever switches, marked no frame. The host withheld 1 s in `stormy`, and none in the rest.

The price of keeping real time is that queries, and everything else on a full host, get only what the kernel reserves for them.

## Riding through stalls

| Simulated `stormy`, 30 s | Frames late | Clean | Median single take; on a calm day |
|---|---|---|---|
| write 8 ms ahead | 9,588 | 99.67% | 22.5 ms; 22.1 |
| always 20 ms ahead | 815 | 99.93% | 28.6; 27.1 |
| **8 to 20 ms, by the node's own stalls** | 2,019 | 99.89% | 28.5; 22.1 |
| a provisional frame 20 ms ahead, and today's readers | 9,755 | 99.66% | 22.5; 22.1 |
| the same, and a reader that knows of it | 1,318 | 99.91% | 22.5; 22.1 |

The planner did not yet know of writing ahead, so the medians of the second and third rows are too kind: a quarter of those takes missed.

The provisional ring is the better design on paper, and costs takes nothing. But a frame that may change cannot be counted in the head, or a reader written to today's manual would copy it and be wrong.
So it helps no existing reader. The last row is also too kind, since a node that stalls over a cut leaves the old source standing, and would have to agree with every reader on whether it had. We kept writing ahead.

It follows the *third* longest stall of 5 to 10 s. On a calm virtual machine some node has one long stall every few seconds, and reacting to each would slow enough takes to move the p99.
The price is the first 3 s of bad weather, which is most of the difference between the second and third rows. In every row about 1,600 more frames were muted because a second clock was confirmed late, which has since been mended.
With [leads that know of it](margins.md), 20 s of `stormy` failed none of 266 takes, and the median single took 37 ms.

A later change had a waiting frame tried again only halfway to its due time, which gave back half the margin: 4,194 frames were late in 40 s, and 3,041 once that was mended (99.925% clean).
Before it and the routers' own backing off, there were 2,450. We had blamed the write-ahead for falling back in lulls, and made it fall slowly. That was kept, but its gain was not shown by itself.

## A slow router

With one core router held up for 30% of the time, the other plane hid everything, whether flows moved or not. Moving matters when the other plane then fails: 88 frames were lost without it, and none with it
(`tests/drills/slow-routers.toml`). Only a choice between equal paths changes, so no loop can form while the news spreads. If many routers are slow, the host is to blame, and nothing moves.

## Not built

- Refusing takes for an overloaded node. They are named later instead, or miss.
- Keeping some of a node's destinations when it cannot carry even one plane. Somebody would have to say which.

## The rules in detail

Flows that left a slow router come back when it recovers. Nothing moves if the router's host is full, since moving is more work.
