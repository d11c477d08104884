# Where the time goes in 0.9.0

## The questions

One machine has no tunnels and no separate hosts' stalls, so it cannot answer these.

1. [Six of 90 big salvos failed away from starved machines](where-the-time-goes-3.md), and nobody matched them with causes. What fails each?
2. Over 500 big salvos on 44 machines, how does the release compare with a124d363 and with the bare loop, in turn on the same set? What does a power cut of a room, and of the leader, cost at peak?
3. Do twins still overload the replicas, and do they take the starved machines out of the tail?

## The runs

Larkspur's match day with full media, by [the manual's commands](../docs/scale.md#running-match-day-on-separate-machines), on three sets of shared virtual machines in [the earlier shape](where-the-time-goes-2.md).
Tunnels that use the machines' own cores joined them, and their processors may differ by a factor of two. Rows are in the order run. None was dropped, but for starts that failed by our own mistakes.

**The hosts withheld 10% to 22% of the CPU time, where earlier sets lost 5% to 8%.** So no row can be compared with an earlier page, and the weather moved more between runs than the builds differ.

| Set | Build; seconds | Withheld, mean; starved machines | Big salvos failed | Singles failed; median, ms | Clean frames | Cores |
|---|---|---|---|---|---|---|
| first | 5102bbfb; 90 | 19%; 15 | 45 of 45 | 9.5%; 70 | 84.9% | 48.1 |
| | 5102bbfb; 90 | 19%; 14 | 42 of 45 | 6.1%; 71 | 89.3% | 45.5 |
| | the bare loop; 60 | | | | 91.1% | |
| | a124d363; 90 | 16%; 13 | 45 of 45 | 10.6%; 103 | 85.5% | 40.7 |
| second | a99d6d89, twins; 90 | 16%; 20 of 62 | 45 of 45 | 70%; never | 65.5% | 77.7 |
| | a99d6d89; 90 | 15%; 12 | 43 of 45 | 4.7%; 65 | 89.7% | 46.4 |
| | 5102bbfb; 90 | 10%; 7 | 22 of 45 | 2.0%; 44 | 96.4% | 42.6 |
| | a99d6d89, thin, twins; 60 | 16%; 19 of 62 | 8 of 30 | 2.2%; 120 | 99.46% | 55.7 |
| | a99d6d89, thin; 60 | 16%; 14 | 8 of 30 | 0.5%; 46 | 97.7% | 35.3 |
| third | a124d363; 90 | 12%; 12 | 22 of 45 | 0.9%; 89 | 96.6% | 42.9 |
| | the bare loop; 60 | | | | 99.59% | |
| | 530992d6; 336 | 13%; 8 | 127 of 168 | 2.5%; 55 | 93.4% | 46.6 |
| | the same with no standby; 60 | 11%; 6 | 30 of 30 | 8.4%; 50 | 88.6% | 42.4 |
| | 530992d6; 60 | 11%; 7 | 28 of 30 | 6.3%; 53 | 90.7% | 43.7 |
| | a124d363; 60 | 14%; 10 | 29 of 30 | 8.2%; 148 | 88.7% | 49.8 |
| | no standby or encryption; 60 | 13%; 8 | 25 of 30 | 4.5%; 81 | 92.6% | 47.3 |
| | 530992d6; 60 | 16%; 14 | 22 of 30 | 2.0%; 66 | 92.9% | 47.1 |
| | no standby; 60 | 15%; 12 | 21 of 30 | 1.5%; 69 | 92.7% | 48.2 |
| | a124d363; 60 | 18%; 15 | 30 of 30 | 15.4%; 203 | 84.1% | 47.3 |
| | no standby or encryption; 60 | 22%; 20 | 30 of 30 | 15.1%; 136 | 72.2% | 50.5 |

On the third set, with default settings, **177 of 228 big salvos failed (78%), against 81 of 105 (77%) for a124d363.** Singles' medians were 53 to 66 ms against 89 to 203. We stopped short of 500 salvos, since more could not bring that share near 1%.
Turning standby or encryption off made no difference that the weather does not hide.

No frame was misaligned. The second set's run with a99d6d89 lost one change, by a fault in [picks](picking.md) that is since fixed, and twins [sent wrong sources](twins-at-scale.md#with-thin-media).
The third set was charged with muting, with protection that did not return, and with up to 115 refusals a run that the judge found unfounded. Those that we read blamed a delay or a node that the hosts had really held up.
Its two runs with no encryption each had a few cuts that could not be checked, since their look-ups went unanswered, and 1,436 frames count as the wrong source for that.

## The phases

These are of the run with 16% withheld. The limit is 35 ms at the median and 45 at p99, [counted as before](where-the-time-goes-2.md#beside-the-limit). Milliseconds after a replica had the request: the median, and the slowest 1% in brackets.

| | Half of the nodes | 90% | The last | A single take |
|---|---|---|---|---|
| nodes have the hint | 17 (53) | 34 (82) | 50 (111) | 10 (84) |
| nodes have the entry | 46 (78) | 68 (122) | 84 (158) | 27 (109) |
| nodes have the new media | 71 (131) | 142 (259) | 216 (749) | 30 (233) |
| the leader has picked | | | 372 | 46 |
| the named frame | | | 416 (527) | 52 (296) |
| from the last node's having both to that frame | | | **184** (361) | 16 (124) |
| a bare salvo, of messages and syncs alone, earlier on that set | 14 (77) | 21 (137) | 38 (224) | |

| Until 90% were ready | Computing | Sending | On disk | Withheld | Idle |
|---|---|---|---|---|---|
| replicas | 11% | 13% | 1% | 30% | 45% |
| rooms | 41% | 25% | 0% | 13% | 21% |
| core | 9% | 26% | 0% | 17% | 48% |
| venues | 12% | 21% | 0% | 21% | 46% |

Five room machines were last for 21 of 28 salvos, always waiting for media. They were idle for 8% to 11% of the time, and four lost 29% to 54% of it to their hosts.

## What stands in the way

1. **A room's machine is too busy.** It uses two thirds of its four cores, so one that loses a third has nothing left, and loses frames. A salvo of 500 routes touches all 18, and fails if any one does.
   The bare loop lost 0.4% of its frames where the plant lost 7%, so most of that is the product's cost, and not the machines' limit. Thin media cut the failures from 43 of 45 to 8 of 30. [The cost](table-b.md) must fall before the protocol matters.
2. **Salvos wait for their bound after all seems ready.** Sixteen of 26 open salvos ran to it, and the pick came 146 ms after the last node first had its entry and media. That was not traced.
   A node that has had a flow, and is losing its frames, may never say that it is ready.
3. **Twins double the work of machines that are already full.** With thin media they cut the unclean frames from 2.3% to 0.5%, but failed as many big salvos, and singles took 120 ms against 46, with the replicas starved for 41% of the time.

[Why each salvo of the first set failed](starved-takes.md) has its own page.

## Power cuts

One more run of 530992d6, for 60 s with 16% withheld. A room's six machines lost power 9 s in, and were started again 10 s later. Then each replica's lost it in turn for 2 s, so the leader's did too.
The judge found no lost change and no misaligned frame.

**That run says little about the room.** Its outputs never all played at once, so `up` waited its longest, and the witnesses start after it. The one whose record we read saw none of the judged part.
The judge charged `false_live` 16,275 times. Those that it listed are of that room, in seconds that no witness recorded, so they are neither shown nor cleared.
