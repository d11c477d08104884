# Where the time goes, with picked frames

**"Picks" below is 1aabfd84, whose salvo protocol gave [false answers](picking.md#two-false-answers). Those have since been fixed, and its margin cut.**

## The question

[Picking the frame late](picking.md), [encrypted links](venues.md) and [shedding outputs](shedding-outputs.md) were built in simulation and on one host.
Between real machines, how much of [the 103 ms after the last node is ready](where-the-time-goes.md#phases) is left, is every answer still right, and what does the cipher cost?
One machine cannot say: it has no tunnels, and no separate hosts' stalls.

## The runs

All of Larkspur's match day, for 90 s a run, on one set of 44 shared virtual machines (AMD EPYC), with [these commands](../docs/scale.md#running-match-day-on-separate-machines).
The 18 in the rooms and 16 in the core had 4 cores, and the rest 6. Tunnels that use their own cores joined them, and their processors may differ by a factor of two. Chrony kept their dates within 2.2 ms.
"Before" is the product at d679f30e. Neither build had probes. **The hosts withheld nearly twice as much as [last time](where-the-time-goes.md#the-runs),** so compare only the rows of this page.

No machine was picked, and no run was dropped. Rows are in the order run. A starved machine lost over a fifth of its CPU time to its host. A median counts failed takes as infinitely slow.

| Build, seed | Withheld: mean, worst; starved | Big salvos failed; median, ms | Singles failed; median, ms | Salvos of any size split | Clean frames | Cores |
|---|---|---|---|---|---|---|
| picks, 52701 | 11.5%, 42%; 9 | 3 of 45; 166 | 12 of 4,431; 39 | 24 | 99.24% | 32.1 |
| before, 52701 | 10.7%, 51%; 4 | 20 of 45; 484 | 179 of 4,431; 76 | 25 | 97.53% | 32.2 |
| picks, 52702 | 11.2%, 50%; 7 | 6 of 44; 251 | 53 of 4,665; 41 | 51 | 97.91% | 31.0 |
| before, 52702 | 11.0%, 37%; 9 | 12 of 45; 243 | 101 of 4,664; 77 | 22 | 97.68% | 30.5 |
| `bare`, 60 s, at 58 and 55 Mbit/s a link | not recorded | | | | 99.63% writing 8 ms ahead; 99.71% at 35 | |
| picks, 52703 | 7.5%, 26%; 5 | 1 of 44; 146 | 9 of 4,489; 37 | 15 | 99.46% | 28.2 |
| picks with `encrypt = false`, 52703 | 10.4%, 39%; 7 | 8 of 44; 230 | 50 of 4,488; 44 | 36 | 98.65% | 28.8 |
| before, 52703 | 11.7%, 59%; 8 | 20 of 45; 725 | 316 of 4,485; 83 | 27 | 96.38% | 30.0 |

The third pair's weather favoured picks. The builds differ in more than picks, so no gain here belongs to one change.

## Beside the limit

**The limit is 35 ms at the median and 45 at p99.** That is the cold floor of the plant's delays (22 ms), half of the measured round trip (0.5 to 0.7 ms) for each of five crossings between machines, and the wait for a frame (10 or 20).
It allows for no stall. A bare salvo, which is only messages and syncs and has no link delays, reached the last room in 19 ms at the median and 309 at p99.

| Three runs pooled | Picks | Before | The aim |
|---|---|---|---|
| from the last node's being ready to the cut, at the median, ms | **82** | not recorded; 103 last time | 30 |
| big salvos failed; away from starved machines | 7.5%; 1.5% | 39%; 7.4% | 1% away from them |
| a big salvo: median; median and p99 of those that did not fail, ms | **190, or 5.4 times the limit**; 178, 632 | 459; 243, 915 | |
| small salvos: failed; median, ms | 2.6%; 83 | 11%; 109 | |
| singles: failed; median; p99 of those that did not fail, ms | 0.5%; **39**; 125 | 4.4%; 78; 345 | |
| salvos split | 90 | 74 | |
| frames lost; as a multiple of the bare loop's 0.37% | 1.13%; 3.1 | 2.80%; 7.6 | twice |
| cores | 30.5 | 30.9 | 18 |

No aim is met. With its failures counted, a single take's p99 is 190 ms with picks. Of a run's lost frames with picks, 6% to 9% were only unseen, since the judge had stalled.

## Phases

Milliseconds after a replica had the request, which is about 4 after the press, from [the plant's own record](phases.md) of 135 big salvos and 1,445 single takes with picks. Each cell has the median, and the slowest 1% in brackets.

| | Half of the nodes | 90% | The last | A single take |
|---|---|---|---|---|
| nodes have the hint | 8 (29) | 14 (46) | 25 (111) | 4 (45) |
| the first replica has applied it | | | 23 (50) | 10 (28) |
| nodes have the entry | 25 (51) | 32 (69) | 45 (113) | 12 (61) |
| nodes have the new media | 30 (73) | 54 (145) | **87** (never) | 11 (138) |
| the named frame | | | **175** (406) | **37** (160) |
| from the last node's having both to that frame | | | **82** (265) | 22 (51) |

The commit is off the path: in 134 of the 135, the last node was waiting for media. But **the margin is as long as it was.** In the 123 that had every node ready, the operator had the answer 26 ms after the last was,
and the frame came 58 ms after that, to within the 5 ms of the plant's clock. The answer follows the pick's own commit, so the pick was earlier still. None cut less than 49 ms after its last node was ready, where simulation's median was 43.

The likely cause is that a pick is put off by both of the frames that it may be, since some machine's round trips are always held up here. The record has neither the pick's time nor what it added, so that is an inference.
Nine of the 123 cut over 150 ms after their last node was ready. In one, every node had all that it needed at 41 ms, and the frame was at 306. They were not traced.

## What the machines did

Shares of CPU time with picks, from each big salvo's press until 90% of its nodes were ready. The kernel's time is taken for sending: it carries the sockets and tunnels.

| Machine | Computing | Sending | Waiting for the disk | Withheld | Idle | Over the whole runs: cores of plant and judge; of tunnels and the rest; Mbit/s |
|---|---|---|---|---|---|---|
| room, 4 cores | 28% | 25% | 0 | 11% | 36% | 1.20; 0.59; 940 |
| core, 4 | 7% | 23% | 0 | 13% | 57% | 0.29; 0.74; 1,400 |
| venue, 6 | 9% | 18% | 0 | 9% | 63% | 0.60; 0.84; 900 |
| replica, 6 | 10% | 14% | 1% | 8% | 67% | 0.55; 0.56; 25 |

**The cipher's cost is lost in the weather.** A core router, with 1.4 Gbit/s in and out together, took 0.28 to 0.30 of a core with it and 0.27 in the one run without. All routers took 14.8 to 16.1 cores, against 14.4, and 15.2 to 16.1 before.

## Why the last were last

**A slower machine.** In each run three of the 18 room machines were last for 28 to 35 of 45 salvos, with no more routes than the others. While a salvo waited, the last machine's host withheld 45% of its time, against 9% of the other rooms'.

The same holds for frames: with picks, three machines lost 80% to 91% of them, and one machine lost 98% of the bare loop's. Trouble spreads less than it did. Hurried sends were 600 to 35,000 a run, against 139,000 to 570,000 before.
Packets were still asked for again 2.9 to 7.7 million times a run, against 6.4 to 8.5.

## What the judge charged

It failed every run. It found no frame misaligned, nothing falsely live and no change lost. A separate script found each of the 213,352 cuts of the four runs with picks on a frame that the final record gives.

| Charge | Picks; unencrypted | Before | Cause |
|---|---|---|---|
| `muted` | 260, 1,822, 0; 297 | 3,270, 734, 746 | With picks, the first in each run was on its most starved room machine, whose media came late or whose outputs were shed. The judge is not told that a host is short. |
| `protection_not_restored` | 867, 340, 4; 1,254 | 117, 2,435, 133 | Both builds shed a flow's second plane 59,000 to 110,000 times a run. In the first run, a machine that lost only 2% ended with 353 of its 500 outputs short of a plane, which was not traced. |
| `unfounded_refusal` | 0, 4, 0; 0 | 152, 41, 444 | Before, nearly all were refused as one user's flood, and with picks none was. The four were refused because a path measured longer than the link offset: 158 ms, to the most starved machine, in the one that was read. |

**It missed the fault for which picks were set aside.** In the three runs, about 260 routes were answered `accepted`, with a frame, after a later take for the same destination had been answered with an earlier frame.
They never played, and only a later look-up said `replaced`. The unencrypted run had about 640. The same search found one before, which proved to be a later take on the same frame. No look-up gave a route that played a frame before its salvo's.

At the end of the first run before, one replica was overloaded and listed every destination as `stale`, for want of a quorum. The other two listed none.

## What to do first

1. **Run the product as it now is on these machines.** How much of the fall in failures and lost frames it keeps without picks is not known.
2. **Bring back the lone node's pick first,** with a first answer that says `replaced`, and a rule of the judge that checks it. Single takes halved in every pair, to about the limit.
3. **Stop waiting for a starved machine.** It costs 33 ms between 90% of the nodes and the last, most lost frames, and probably 40 ms of margin. No protocol gets past that: its outputs must be repeated on another machine, or moved.
4. **Record when a pick was made, and what put it off,** before tuning it. A node that holds its frame while it waits for the pick would need no such margin.
5. **Find why healthy machines end short of a plane.** The judge charged lost protection in every run of both builds.
