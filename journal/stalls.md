# The tail: stalls, margins and memory

## Problem

In simulation every take made its frame. On real processes about one in 200 missed, a few frames in 10,000 were written
late, and a bare forwarding loop had earlier shown stalls past 20 ms with no known cause. A missed take counts as infinitely
slow, so one salvo in a hundred decides the p99.

Figures are from `match-day` on a shared 32-core virtual machine that was also compiling, unless they say otherwise.

## Where a take's time goes

We logged, for each take, the lead that the leader asked for, and how early its entry reached the nodes.

| Part | Single take in the room | Cold salvo of 500 |
|---|---|---|
| request to the leader | 0 to 3 ms | the same, under the hint |
| two syncs, and leader to follower to node | 7 | the same, under the fetch |
| hint to the nodes | under the commit | 3 |
| join and backfill, there and back | 0.6, under the commit | 27.6 |
| margins | 3.5 | 7.5 |
| waiting for the frame | 0 to 20 | 0 to 20 |

An entry was 4.8 ms early at the 1st percentile, and the ones that missed were up to 86 ms late. So misses do not come from a
thin margin, and a wider one would not cure them. The margin for single takes went down by 1 ms.

## Causes found

We logged every loop step over 3 ms with its page faults, every wake-up over 4 ms late, and every sync over 4 ms.

| Cause | Evidence | What was done |
|---|---|---|
| Other work on the host | With ordinary scheduling, 19% and 7% of frames were clean in two runs at load 30 to 40. `nice` did nothing, because of scheduler autogroups. | Processes run under `SCHED_RR` where allowed: 100% clean at load 58. |
| **The first touch of a huge page** | Steps of 7 to 10 ms with exactly one fault, on a dozen nodes at once, at a salvo. The host has to back 512 small pages. | Another thread touches pages ahead of use, and `fabric up` tells each process how much to expect. Such steps left the log. |
| Slow syncs | Up to 26 ms, while builds used the same disk. | Nothing: the take is given a new frame. Give replicas a disk of their own. |
| Applying a salvo of 500 | 4 to 9 ms on each replica, which a single take may wait behind. | Its accounting is done in slices, and on a spare CPU ([salvo-tail.md](salvo-tail.md)). |
| A CPU taken away | All processes on one CPU wake 15 to 45 ms late together. | A process on a CPU that stays late lets go of it. One long stall still costs frames. |

Real-time scheduling alone made a *quiet* machine worse: 19.6 cores against 17.7, and the judge's readers were starved, so up to
1.7% of frames went unread. It pays only together with placement ([cores.md](cores.md)), which leaves a fifth of the CPUs free.

## Writing frames early

A frame that is complete can be written before it is due, and each millisecond of that is one more that a stall may last. But a
take cannot change a frame that is written. A hint tells a destination to wait, and it comes about 8 ms before the soonest frame
that its entry could make. So frames are written 8 ms ahead, which costs takes nothing.

## A wrong guess about memory

Routers settled at twice the memory that their backlog needs. We blamed backfill for every destination at start-up, and
made first routes start from live media; the sum of peaks did not move (4,659 MiB, then 4,740). Routers still overflow their sockets
in the first moments, and keep the burst's memory. Touching the expected memory first took the sum from 4,899 MiB to 4,465 in one
pair of runs. About 1,400 MiB of that sum is the program and its libraries, counted once for each of 111 processes.

## Lost changes on an overloaded host

One 400 s run, in which the judge left 23 million frames unread, reported 27 `lost_change`. Its details were not kept, so
**the cause of those 27 is unknown**. Trimmed history is unlikely: the run asks for about 240,000 routes, and 250,000 are kept.

We stopped and continued processes of `three-rooms` without telling the judge. Stalls of the judge, of all replicas, or of random
processes, up to 4 s long, gave no `lost_change` in 22 runs. Nor did half-second stalls of the rooms' nodes, in one. Stalls of those nodes for
1.2 to 3.5 s, at 2,000 changes a second for 30 s, did:

| Judge | `lost_change`, by run | `unnamed_cut` and `rejected_fired`, by run |
|---|---|---|
| as it was | 3, 1, 0, 0, 2 | 55, 48, 80, 50, 34 |
| a rejected salvo claims nothing | 41, 2, 0, 0 | 0, 0, 3, 0 |
| and lookups outlast a stall | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 |

We checked 15 of those 49, and each was on record as `replaced`. In the four that we traced, the node slept through the take's frame, and a
newer take for that destination was accepted just after it woke. So the take never played, but the registry had not lost it and said
what became of it, as [the manual](../docs/salvos.md) describes. The judge allows that only within 2 s of the missed frame, or near a declared fault.
We kept that limit, since excusing whatever the registry calls `replaced` would trust the accused. So the last row's zeros in that column are
luck, and a stall of over 2 s could still give a `lost_change`, until the judge [counted frames instead](withdrawn-takes.md#a-stalled-node).

The other column came from two bugs in the judge. Each ended a salvo's lookups before its new frame was named, so a proper cut looked unnamed.

- The routes of a salvo that was rejected whole still counted as later takes. Any such request for the old source made a missed take look
  superseded, **which could also hide a real lost change**.
- A lookup 2 s after the frame was taken as final, even if the node had not played since. The 2 s now run from the next frame seen.

The stricter judge passed seeds 1 to 8,000 of the search.

## A thousand salvos, and real time on a shared CPU

Short runs had looked clean, so we ran five of 400 s on an otherwise idle Zen 3 virtual machine, pinned and in real time.

| Seconds that the host withheld CPUs | Cores | Clean frames | Salvos failed, of 200 | Median salvo |
|---|---|---|---|---|
| 125 | 15.6 | 98.90% | 9 | 50.7 ms |
| 8 | 14.5 | 99.89% | 6 of 199 | 49.8 |
| 9 | 15.5 | 99.57% | 21 | 50.5 |
| 9 | 15.1 | 99.68% | 17 | 50.0 |
| 457 | 18.1 | 84.8%, with the `lost_change` reports above | 49 | 52.2 |

So the p99 was infinite, and cold salvos failed most. The early version, with neither pins nor real time, had kept 99.98% or more in
four of five short runs between these. We had tuned on a faster machine that was busy, and made the idle, slower one worse.
Two runs of 28 s for each alternative followed (in a third round the host withheld CPUs, and all three did badly):

| | Cores | Clean frames | Salvos failed, of 28 | Singles failed, of about 2,200 |
|---|---|---|---|---|
| **pinned, ordinary scheduling** | 13.0, 13.7 | 99.996%, 99.975% | 1 | 3 |
| not pinned, ordinary scheduling | 16.0, 17.9 | 99.998%, 99.998% | 1 | 5 |
| pinned, real time, letting go at the first late wake-up | 18.5, 18.1 | 99.99998%, 100% | 2 | 43 |

A pinned media thread now uses ordinary scheduling, and all others stay in real time. Our reading is that real-time threads do not
preempt each other, so one process's backfill held up its neighbours; that was not traced. The evidence is thin, the price is that a
heavy plant again suffers from other work on its host, and about 3% of salvos still fail. That reading proved wrong: [salvo-tail.md](salvo-tail.md) has the trace, and the cure.
