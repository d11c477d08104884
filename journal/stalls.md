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
| Applying a salvo of 500 | 4 to 9 ms on each replica, which a single take may wait behind. | Not yet improved. |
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
