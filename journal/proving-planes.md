# `both` on evidence

**Problem.** `protection` began at `both`, and fell when loss was seen. Every fault that was left in it was a time in which nothing had been seen.

| Found by | What had not been seen |
|---|---|
| the independent check, 7 reads in a run | A node that was new to a plane said `both` until two gaps were past use. If it then stalled, that report stood for 2 s. |
| seed 70062477 | The source was dead for 3 s, which the doubt did not outlast. |
| seed 9406377 | While blue was dead, red's losses were repaired. A repair comes as backfill, which closed the gap. |

## Options

| Option | Outcome |
|---|---|
| one more rule of doubt for each case | There had been three such rounds. Not built. |
| every flow proves itself after each take | Not built. Larkspur would always have 150 outputs at `single`, and an operator would learn to ignore it. |
| routers count each link's loss, and flood it | Not built. An idle link would still need proving, and loss inside a router is on no link. |
| a leg proves itself, and vouches for its links | Chosen. |

A leg is one plane's copy of one flow. Its evidence is the media that it has brought with nothing missing, counted in packet numbers, so silence adds none.
It needs 200 ms over unknown links, none over links that another leg has just vouched for, and 1 s after an outage of its own or over links where a loss was last seen.
Twenty sends all survive a loss of one in five once in 87 tries, and the next gap then ends the claim within 20 ms. A leg that is merely unproven gives `single`, never `none`.
Two special rules went, and gaps are now kept by runs and not by packets.

## Faults found on the way

| Seed | Cause | Now |
|---|---|---|
| 70042946: `both` never came back | We blamed the 10 s of doubt. In fact a router's clock stepped back between its start and its first turn, and it sent no hello for the 5 s of the step. | The first turn checks for a step too. |
| 70009314, 70057428: frames lost on a long link | The faults were incidental. A flow was left and joined again within a round trip. What was still on its way made a frame complete, the take cut, and then came the hole. | Each hop drops that tail, so the take sees a cold flow. |
| 72042626, 72100165, once tails were dropped | A head start had kept the stream coming, and good media was dropped. | [The head start says so](bugs/old-backfill-passes-for-a-new-join.md), which ends the dropping. |
| `replant-removes-distant-core`, once tails were dropped | A router timed its wait for an answer by the path's links, and a removed link has no delay. It forgot the first joiner. | It waits for the longest round trip that any route can have. |
| `slow-machine`: 15 routes without protection | Flows move back to a router 3 s after its stalls end, and the drill asks 1 s later. A far flow's move is too slow for that plane alone, and the move there and the move back made two losses, so a lossy plane. | Losses pair up only on one path, and a leg that has proved itself is forgiven. |

We first judged a silence as it happened, by whether the feed had more than the plane. A silent feed is moved along, so a source's silence was at times held against both planes. Only the gap decides now.

Staying joined for a round trip was the other way to mend the tail. It only moves the moment at which a second join is unlucky, and loads the link.

## Rare bursts

With a burst every 6 s, a plane reads `both` between bursts, though alone it loses frames. But `both` is also promised within 5 s of a fault's end,
and until the next burst [the two plants are the same](unmeasurable.md).

| Option | Outcome |
|---|---|
| go by the link's measured loss | Not built. That takes a minute or two for a burst every 10 s. |
| from the fourth spell of loss, doubt the path for five mean gaps | Built, and removed. It read `both` in 0 of 500 readings under regular bursts, but in 192 of 3,000 under random ones, and always before the fourth. It kept `both` back for up to 5 minutes after a repair. |
| `both` speaks of the last second, and status counts the spells of the last 5 minutes | Chosen. Neither is a forecast. |

We took the first half of that to be true already. It was not, in two ways.

- A gap was charged once it was past use to every destination of the flow. Beside a recorder with a link offset of 1 s, the second of proof was over by then.
  It now counts once this destination needed it, or 100 ms of media have passed it.
- A burst toward the source takes only clock messages. The plane's confirmation still came in time, but over a failed link. Alone, it muted 7 to 19 frames for a burst of 100 ms.

On real processes, with that recorder, we put five bursts of 40 ms on one plane, 6 s apart, and read status every 0.2 s. Before, the first never showed, and the next three showed a second late.
Now each showed within 0.4 s, and `both` was back 1.2 s after the first and 4.2 s after the others.

We also tried ending `both` for every frame whose confirmation was late on one plane. In 13 of 10,000 seeds it was then not back within 5 s, so lateness still counts only if it lasts or recurs.

## A hurried frame's last packet

Only a later packet or the slot's timetable showed a loss, and a hurried frame is due before either. Playout now tells the feed when a frame is incomplete with half of its
route's slack gone, which no planned route reaches. With 2% loss on the one plane of a 10 ms monitor (`hurried-repair`, seeds 1 to 6), 4 to 11 of 480 frames had been marked. Now none is.

## When a plane counts again

It says what the planes have lately done. One that lost a packet counts again after 1 s of whole media, or 3 s if it lost two within 10 s. A new path counts after 200 ms, and one that keeps being late after up to 3 s.
Once brief losses (100 ms of media at most) have twice come back after a wait of 3 to 30 s, the plane must be whole for twice the longest such wait. So must one from its fifth longer outage running, each 3 to 10 s after the last.
