# Jumps, queues and steps

## The problem

On separate machines, under five seconds of loss, two source nodes each sent a frame whose essences were 11 or 17 ms apart, unmarked.
In simulation, steps of 11 to 22 ms did the same, and the judge excused it. Blanking capture after a jump had not cured it.

Both reproduce on `drills/plants/noisy-hosts.toml`, simulated, six seeds each:

| | Before | After |
|---|---|---|
| twelve one-way queues of 24 to 60 ms, in 112 s | 27 to 41 misaligned frames, up to 30 ms apart; 3,300 to 4,200 late ones | none of either |
| 24 steps of 11 to 22 ms | 19 to 26 misaligned frames | none; about 120 marked `clock_bound` |

The queues now mark 5,900 frames where they marked 4,000: the misled clocks had been sending early, which hid part of the delay.
The counters of the run on real machines were not kept, so that it had this cause is inferred: 11 and 17 ms are half of plausible queues, and just over the limit for a jump.

## Three causes

1. **The dial followed the middle of its interval.** A one-way queue moves the middle by half its length. The bound stayed true, so two-clock routes were
   muted, but past 10 ms the dial jumped.
2. **One clock was taken to need no proof.** A picture sent before a jump and audio sent after it named the same clock.
3. **The test signal looked up true time when each essence was sent.** After an oscillator's step back, one reading has two true times, and the picture
   got the first and the audio the second. No jump is involved, which is why blanking after one did not help.

A stalled source was suspected too. A stall adds nothing to the dial, so late essences read the same times.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where to steer in a wide interval | The course already held, until a measurement is as good; the old one gives way at 100 ppm. Jump only if all of the interval is over 10 ms off. | Never jump: a step of an hour would never be undone. The nearest edge: a noisy first guess would stay for good. |
| How to mark a jump | Three spare bits of the clock's identity count jumps, so the receiver's test is unchanged and free. | Comparing runs: they change whenever links are lost, and would mute one-clock routes in holdover. Dropping packets: it gives the wrong reason, and a sender that starts again could mix two captures of one frame. |
| When an instant is captured | Once, as the clock first passes it, as hardware would. | Remembering the first answer: a lagging essence would still get the second occurrence. |

So a step that nobody can see in time, forward or under a millisecond, moves all of one clock's essences together and marks nothing.

## What the fixes uncovered

| Found by | Fault | Change |
|---|---|---|
| a test of queues | A router that started behind a queue took it for the path's delay, became root, and carried its site 17 ms off. | A round trip 4 ms over the declared one counts as a queue, and a clock that is unsure by 4 ms is last to be root. |
| seed 1350 | Media captured while a clock was ahead was sent after the jump back, with a good bound: 117 ms misaligned. | Stamps carry no bound until that media has gone. |
| seed 305416 | A restarted node vouched by its first parent, whose link was 173 us asymmetric, a frame before its second could object. | It waits for a link that is still being measured. |
| seeds 1509, 1723 | A router that stepped forward found all its links silent. | A gap in its own polling is not silence. |
| seeds 202, 2148 | The judge took its due times from a source that was far out. | Such a source sets only its own deadlines. |
| seed 3285 | A leader that had started behind a queue had a slow clock, and accepted a cancel too late. | A cancel must be in time by the leader's clock bound too. |
| seed 1074695 | A source stepped 0.55 s back while both its routers were down. Its wait to be root ran out meanwhile, so it founded an era as soon as one returned, and its sound neighbour jumped there for 64 ms, until the rest of the plant was heard. | A clock that distrusts itself starts that wait when it is back in touch. If the rest is still out of reach then, the stepped clock can still be the root. |
| a step back in a replica | A stamp from before the step opened the new measurement, whose first block then lasted as long as the step. | Stamps from the future are dropped. |
| steps of an hour | Senders, outputs and repairs waited an hour for the clock to come back. | They start again. Outputs wait for the links after a leap of 3 s, which costs a stall that long about 0.5 s more. |

## What a clock takes from its neighbours

| Found by | Fault | Change |
|---|---|---|
| seeds 36226, 2001182 | A source restarted behind a one-way delay of 91 us or 1 ms. That was under the 4 ms that counts as a queue, so it took the delay for the link's own and proved an alignment that it did not have. | Each end tells the other the first round trip, and the plant file limits it wherever it states the whole delay. A link that starts so with no `latency` declared still [cannot see it](../docs/guarantees.md#assumptions). |
| seed 900301091 | A queue began while a restarted router first measured a link, so its first round trip had a doubt as large as the queue. The other end then measured afresh, found the queue within that doubt and took it for the path: 14 ms out with a bound of microseconds. In the clocks' own test, 550 pairs of frames were wrongly proven. | The first figure is now an upper limit, so a longer round trip is a change whatever its doubt. |
| seed 1074695's remainder | With no time measured anywhere, the best-placed router became root even if it had stepped or restarted. | Clocks grade what they hold, pass on the best grade heard, and defer to it for 3 s. |
| a step forward in a replica | It looks like a stall, so status and salvos were dated ahead. | Each gap between wake-ups counts until a link has explained it. |
| the sweep on a plant with one router | The router stepped 11 ms just as it took the time after a restart, which wiped its record of gaps. It graded itself sound, became root and moved the plant. | Only gaps from before the last exchange are wiped. |
| the independent check, suspended for 52 s | Every clock had a long gap, so a node that restarted just then graded best, and the plant moved to its bare oscillator. | A gap that left a clock in step with a neighbour grades better than that. It is not taken as explained, since the processes of one host step together. |
| a leap with no links | The node gave up waiting after 2 s and wrote frames an hour ahead. Its outputs then paused for an hour. | It waits as long as it leapt, which is the most that a wrong guess can then cost. |

## Starting behind a queue

Holding the course needs a course. A node that restarts behind a one-way queue has only the interval, and its middle is out by half the queue. In seed 3107406
a destination wrote frames 19 ms late for 12 s, unmarked. This stood as a known fault, and the judge excused it in sources.

| Option | Why not |
|---|---|
| Do not lock while unsure by 4 ms | A plant that leaves out a link's `latency` would never play, and giving up after a while brings the fault back. |
| Mark all output meanwhile | It mutes routes that have the slack, and one-clock routes should play. |
| Ask the neighbour which way the link changed | It cannot know if the queue began while the node was down, or is further off. |
| **Go by the safe edge of the interval** | Chosen, and the only one built. |

A source takes the earliest time that it may be, and a destination the latest. If the queue is in the way of the media, that is the true time. If it runs the other way,
the route loses as much slack as if it were in the way. Either way a frame is on time or marked. A node with both kinds shows the earliest and runs its outputs ahead, so
its own routes pay too. The first 4 ms of doubt are left alone, so that a noisy link changes nothing.

| `tests/drills/start-behind-queue.toml`: six starts behind 38 ms, 50,000 frames | The middle | The safe edge |
|---|---|---|
| late, and unmarked | 8,334 | 0 |
| marked | 1,805 | 7,579 |
| clean | 39,361 | 41,907 |

## Frames from ahead

| Seed | Fault | Change |
|---|---|---|
| 3129683 | A source stepped 1.4 s ahead and sent for half a second before it knew. A paused router held those packets, and let them go as their time came. Three mixed frames were marked; one made wholly of old packets would have played. | A node sends and writes nothing after a gap of 250 ms until a link has explained it. |
| 4014953 | A node stepped 0.9 s ahead, wrote those frames and was restarted. It wrote them again. | Playout resumes after the last frame in the ring. |
| 4211806 | A node was paused for 2.9 s and stepped 3.4 s back meanwhile, so it saw no time pass and reported its last frame as fresh: a false `live`. | Replicas' tickets show the lost time, and the node then vouches only for later frames. |

Waiting for the links would have cost every stall of over 1 s another 0.6 s, since a link that silent was measured afresh. So a node's own gap of up to 3 s no longer counts as silence,
and the next exchange settles it. Giving routers the same grace was a mistake: five seeds in about 5,000 then muted one frame when a router woke from
a pause of 2.4 to 2.8 s, still trusting its old time (4100315 is kept).

## After a gap

From inside, a step forward looks like a stall. So after a gap of over 250 ms, a node sends and writes nothing until its links say which it was. That takes about 20 ms,
or 0.6 s after a gap of over 3 s. Outputs that did run ahead pause for as long as the step, since no frame is written twice.

If the whole plant's time goes back, everything carries on by the new time, and scheduled takes whose frames had yet to come keep them. A take that was under way is [given a near frame](take-states.md#what-each-event-does-to-a-timeline).

A replica that has stalled or stepped confirms no status until a link has answered. After a step, or a gap of over 250 ms, it also names no frame and hands over the lead.
