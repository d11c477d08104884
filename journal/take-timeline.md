# A salvo's timeline, and what was taken out of it

## Problem

On a calm real Larkspur, big salvos had a p99 of 62.6 ms and a median of 50, which was slower than Start. The floor is 42 at p99: 22 ms of delay, and the wait for the frame.
The margins followed what was measured, but nobody had seen where the measured time went.

`experiments/take-timeline/probes.py add` puts probes along the path, each a clock reading in a mapped file, and `report.py` prints when each step ended.
Keep the probes' folder in memory. Ours was on the replicas' disk at first, and its write-back every 5 s stalled their syncs for 25 to 60 ms, which looked like a fault of the product.

## The timeline

Medians in ms from when the request was due, for 500 routes through a follower, on 32 Zen 5 cores. Each column is one run of 20 to 25 s, with big salvos four or six times as often as on match day.
The host's speed changed between runs, as the first row shows, so compare the spans and not the columns. Second hints had gone before the first.

| Step ended | Floor | At first | Compact walks | Far sources first |
|---|---|---|---|---|
| (CPU seconds that the host withheld) | | 25 | 1 | 5, with `perf` |
| request read | 0.1 | 0.4 | 0.4 | 1.3 |
| names resolved, and at the replica's thread | 0.3 | 1.6 | 1.4 | 2.7 |
| first head start at the core | 1.8 | 5.9 | 4.6 | 5.2 |
| backfill leaves the farthest venue, first and last | 11.3 | 17.1, 18.8 | 14.8, 17.4 | 15.1, 15.4 |
| **last node has its media** | 23 | **33.0** | **29.6** | **29.4** |
| the same, from the request's being read | | 32.6 | 29.2 | 28.1 |
| leader begins its checks | 3.3 | 6.6 | 5.8 | 8.2 |
| and ends them | | 10.2 | 9.4 | 12.7 |
| last node has its entry | 10 | 20.5 | 17.8 | 20.8 |
| the media's margin, as named | | 11.0 | 8.6 | 4.8 |
| salvo p50, and worst | 32, 42 | 55.4, 71.9 | 46.3, one missed by the probes' write-back | 43.9, 54.7 |

| Found | Done | Gain |
|---|---|---|
| Every salvo was planned as if its hints had been lost, and the leader's had to do | [Hints before the request](#second-hints) | 3 ms by the plan. Hinting again had also held up the entry |
| Head starts left after the hints, and all together | They leave first, and the farthest sources' before the rest are worked out | about 2 ms to the core |
| In the venue, a join went hop by hop to the source and back: 3 ms where we had modelled 1.2 | Every router past the long link is told, for the farthest sources | 1 ms at the last node |
| A room's node left backfill unread for 2 ms. It reads before it writes a frame, so nothing missed, but the *measure* was 1 to 3 ms late and the margin with it | One lull for all | in the spread |
| Routers' lull, changed every second in one run, 25 salvos each: 600 us, 29.9 ms; 250 us, 29.4; none, 29.3 | 250 us | 0.5 ms |
| One salvo that was 6 ms late raised the next three margins by 6. A p99 is the largest margin that 1% of salvos get | One alone counts only if it would have missed | not timed alone |
| The entry was timed against the second soonest push, and came by the soonest, so its lateness had two humps that the fit took for a tail | It is timed against the soonest | single takes' margin 2.6 to 1.7 ms |
| The hint had the entry's margin, 12 ms for 500 routes | It is a measured step | 4 to 7 ms |

We had guessed that the lull and the hand-offs between threads were most of it. They were under 1 ms. Fetching the tables of names ahead gained nothing that we could see in resolving, and 0.15 ms in the digest.

**Syncs.** On a half Larkspur with 8 cores, a big entry's sync took 7 to 14 ms, and 4% of single takes missed. The flush is issued by a kernel worker on the caller's CPU, which real-time threads starve.
`syncs.py` shows it alone: p90 0.6 ms beside ordinary work, 10.0 beside real-time work, and 0.4 on a CPU that such work keeps off. [Overload](overload.md) found the same, and has the cure.

## Second hints

A replica that dies may get its hints to only some nodes, and then a salvo's warm routes cut while its cold ones miss. So a second replica hinted too, and the frame left time for that.
The rule had a hole, which the search found (`seed-81019480`): where the entry seemed to give notice enough no second hints were sent, but that entry was late without the follower that had died.

| Option | Verdict |
|---|---|
| Always hint twice | Sound, and keeps the 3 ms, or a round trip on a far plant. |
| Pass the request on only once the hints must have arrived | Free for a cold salvo, whose entry has time to spare. It costs a warm one 3 ms, and a far one up to 100. |
| Routers confirm their head starts | The leader would wait for that as long. |
| **Send the request behind the hints** | The runtime already wrote nothing to a replica ahead of earlier messages for nodes. So a request proves that its hints have left, and its arrival says by when. |

This needed a change to the simulator, whose kill lost messages that had left the host up to 100 ms before. It now spares a hint or head start that was followed by a message which another replica got.
Pushes are lost as before. A second reader kept the change for kills, and noted that a loss of power can strand bytes in a socket, which the guarantees now say.
On real processes, `salvo-failover` split none of 26 big salvos, and the independent check none of 404 whose replica was killed or frozen within 8 ms.

Second hints had hidden two faults. An offered stream with no backfill was dropped as the tail of one that had been left (`seed-82007677`).
And a salvo that missed for a late entry was renamed with its media still on the way (`seed-82000784`). A third needed no fault: a far follower expected a later frame than its leader named, and had fetched nothing for that one (`seed-70030605`).

## Stalls

A node's stalls were added to the whole lead. But what comes during a stall waits in a socket, so only the node's join is held up, and its router can join for it.
They now count from the hint, and overlap the fetch. A near source's stalls count only beyond the time that it has to spare. A quarter Larkspur, simulated for 60 s, two seeds each:

| Weather | Salvo p50, before | After | Worst, before | After |
|---|---|---|---|---|
| `slow-machine` | 73, 81 | 50, 45 | 92, 105 | 73, 75 |
| `stormy` | 51, 51 | 48, 43 | 65, 64 | 55, and one failed |

Over four more seeds of `stormy`, one salvo of 120 failed after and none before. It did not miss: its first frame was marked, as 2 small takes' were before and 1 after. Clean frames were 99.94% on both.
Frames marked `clock_unconfirmed` were 400 to 850 a run against 150 to 510, on builds that also differed in their clocks, and we did not trace that.

## A moment's wait

A frame is on time within 5 ms, and a miss costs 40. So a frame waits up to 3 ms past its time for a cut's media, or for a single take's entry. No margin counts on it.
The first version waited after every repeat of a hint, and made a frame late beside a source whose clock was ahead (`seed-544072`). It now waits once, and less by the node's own bound.

## The special cases

| Case | Fate |
|---|---|
| second hints, deputies and "surely told" | deleted |
| the leader's word | stays: only another process can see that a leader's hints left late. Without it 10 of 14 held-up salvos split ([withdrawn-takes.md](withdrawn-takes.md)) |
| `skim` | stays: it takes 0.4 ms, where the whole check takes 3.6 to 4.4, and the head starts wait for it |
| no hints past 1,000 routes | stays. With hints, 5 of 8 salvos of 1,100 and 2,025 routes failed on a real quarter Larkspur on 8 cores, against 2 of 8 without. Those runs lost 8% to 23% of their frames either way, and in the next one that host stalled for 14 s of 30, so this is weak evidence |
| `kMoving` | stays, unproven. `replant` passes on 24 seeds without it, but we did not check that it fetches a cold flow while paths move |

`special-cases.patch` has the switches for the last two, against 9c204297.

## Drawn plants

`far.py` says which deadline held each slow take, on 100 drawn plants at scale 0.03, simulated. These are the takes of 4,690 that were over 2 frames above their floor.

| Cause | Before the changes above, but for second hints | After | Why it stays |
|---|---|---|---|
| the flow must be hurried | 165 | 161 | It plays nearby, so the floor is small, but by slots and too late for this destination. Word must reach its source. With that rule switched off, 61 such takes became 7. |
| the operator's detour | 133 | 122 | The drill's operator asks the nearest replica, and the floor goes straight to the leader. No replica can make that up. |
| the second soonest push | 98 | 90 | A replica that dies between two pushes would otherwise split the salvo. |
| two frame grids | 40 | 29 | The instant is a house frame, and each route waits for its own. |
| hints, and writing ahead | 26 | 6 | A hint now holds frames back from the cut that it expects, and not from its own arrival. |
| an earlier take for that destination | 14 | 13 | Order. |
| p50, p90, p99 in frames | 1.13, 2.02, 4.81 | 1.06, 1.92, 4.62 | Counted from the replica that was asked, p99 is 4.04. |

On 40 other plants, deleting second hints took their share from 24 takes to 8, and left the p99 at 6.28. So the Must of 2 is missed, and each of the first three causes alone would miss it.
Not built: remembering which flows are hurried already, and letting routers relay the word that a push is in time.

## Misses under overload

We looked for takes that wait seconds for a new frame, on a simulated quarter Larkspur. On 1.6 CPUs, where 28% of frames were lost, renamed takes cut after 126 ms at the median.
Squeezed to 0.4 CPUs for 4 s, the replicas lost their quorum, and the eight takes that had missed cut within 0.3 s of its end. So the wait lasts as long as the trouble, and no bound was added.

## What is left

| Real Larkspur, one run each | Withheld, s | Salvos failed; p50, worst | Singles failed; p99 of those in the room |
|---|---|---|---|
| 75 big salvos in 25 s, with the lull changing, and before the entry was timed against its soonest push | 5 | 0 of 75; 43.9, 54.7 | 1 of 1,200; 34.3 |
| the final code, 27 in 20 s | 0 | 0 of 27; 42.0, 56.5 | 1 of 959; 32.7 |
| standby, 27 in 20 s, before the wait for a single's entry | 2 | 2 of 27; 35.8 | 2 of 959; 34.0 |

In the final run 4 of 636 small salvos also missed. The one that we read had left its replica 3.6 ms late, and so was not vouched for. Small salvos have no wait past the frame for their entry.
Our guess is that they stood behind a big salvo's checks, which came 2.7 times as often as on match day, and that timing the entry against its soonest push left them less in hand. We did not trace it.

In the standby run every route on two clocks was marked `clock_unconfirmed` for up to 20 frames at once, and no big salvo missed its frame. No change was timed alone three times against Start.

The media comes at 28 to 29 ms, give or take 1.5, and one miss in 1,000 needs 4 or 5 ms more. That is a p99 of 52 to 57, and the Goal of 50 needs the frame at 30.
Of the 5 ms over the delays, 2 go before the first head start leaves, and 3 in the seven processes after it, where backfill waits behind a slot's live media.

With standby the entry sets the frame. It reaches the last node at 20 ms against a floor of 10: hinting takes 2.4 ms, the leader's checks 4.4, and naming the frame took 1.5 before it was cut down.

A single take from another room needs 3 ms for its hint and 8 for writing ahead, or 9.5 for its entry, and each has a margin of 1 or 2. A p99 of 30 needs both under 11 in all, so nodes would have to write less far ahead. We did not try that.
