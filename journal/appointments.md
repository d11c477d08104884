# Appointments, and a node's wake-ups

## The problem

[Slots](slots.md) left hurried routes to run on arrival: each router on the path listened to its socket, and passed a hurried cue on within a "patience" of 2 ms, a third of that one hop up, and so on.
A cue said only that something in the send was hurried, so it flushed every port that hurried anything from that neighbour. On plants with mixed rates, where most frames do not end on a slot, routers woke 3,000 to 5,000 times a second.
A drawn plant at 15% of Larkspur's size took 4 to 6 cores.

## The roofline

A process must wake for its slots (100 a second), and a node once a frame for each set of outputs whose windows do not overlap. A link must carry a batch for each 64 KB, and one more for each frame end that cannot wait for a slot.
Clocks come on top, and are [counted elsewhere](clock-bound.md).

| A second | Before | At the least |
|---|---|---|
| an output node of `many-nodes` wakes (10, 15 and 40 ms outputs) | 238 | 100, and 15 for grants |
| its access router sends to it, in each plane | 200 | 150: two slots and one frame end |
| a drawn plant's access router wakes (seed 303) | 5,450 | about 300, its clock's beats |

A wake-up costs a small process 50 to 130 us, nearly all of it in cache misses: the profile is flat, and no function has 5%. So the count matters, and the code of a turn hardly does.

## The designs

| Design | Result |
|---|---|
| slots of 20 ms, so that everything moves once a frame | Built, as one constant. `many-nodes-quarter` with 60 ms offsets took 3.45 cores against 3.57 and 3.43. A port's frame is over 64 KB, so there were no fewer sends, and more routes were hurried. |
| more patience, with a class in the cue | Not built. A router must still wake for every arrival to read the class. |
| slots of one beat along hurried paths | Not built. By arithmetic as good as what follows on mixed plants, but routes with under 5 ms in hand would have kept the old mechanism beside it. |
| **a closing time for each hop, kept at any wake-up after the media has come** | Chosen. A route with no slack has no gaps, is always overdue, and so runs on arrival by the same code. |

The node divides half of the route's slack. Gaps come from a short ladder and closings lie on a grid, so that nearly alike routes ask for the same appointment. Sources get the most, up to a beat: there are many, and with a beat they need no wake-up of their own.

A router reads its socket only when it wakes, so it cannot tell from an arrival whether the neighbour had sent what it waits for. Each cue therefore ends with the closing time of the first appointment that its sender has not kept.
That is only a hint to stop listening. If it is wrong or missing, the router listens, which costs CPU and no frame.

## What each change gained

Simulated, a second, over all processes; these counts do not depend on the machine. The drawn plants are at scale 0.15. Every frame was clean in each run.

| Plant | Wake-ups: before | Appointments | And nodes' wake-ups | Sends of media: before | After |
|---|---|---|---|---|---|
| `many-nodes-quarter` | 40,800 | 30,400 | 24,900 | 38,700 | 36,700 |
| seed 301 | 58,400 | 27,100 | 25,900 | 56,700 | 38,700 |
| seed 302 | 112,600 | 51,000 | 47,400 | 115,500 | 54,300 |
| seed 303 | 149,200 | 56,000 | 48,500 | 144,800 | 51,400 |
| seed 304 | 113,100 | 53,800 | 47,400 | 84,000 | 55,200 |

## What went wrong

The seeded search passed the first version, and it was landed before 200 drawn plants had finished. They failed 2 takes of 9,616.

| Found by | Fault | Change |
|---|---|---|
| seeds 9139, 9147, 9192 | A router booked its first frame a round trip to the source ahead, since no answer could come sooner. With a head start it does. | It books from now. The source's answer is flagged in its cue, and is passed on whenever it comes. |
| reading | A cue sent just before its sender heard of the hurry could settle the very frame that was wanted. | The answer opens those frames again. A cue speaks for one slot ahead at most. |
| reading | An appointment kept out of turn is hidden behind an earlier one that is not. | Routers keep them in order, and say `owing` when they cannot. |
| seed 9041 | A source no longer woke as a frame ended, so it asked its parents up to a beat late, and an 8 ms route was muted. | It wakes then for a tight two-clock route. |

We also tried keeping at most 12 ms of a route's slack, and not half, so that fewer routes are hurried. It was taken out unmeasured: a node that stalls writes up to 27 ms ahead, and needs its media by then.

**What it costs.** A hurried frame now comes as late as half of its slack, where it came within about 3 ms of the earliest possible. In simulated quarter `stormy`, three seeds had 99.916%, 99.939% and 99.883% of their frames clean,
against 99.925%, 99.953% and 99.886%. The build compared with was also from before a change to the clocks. No simulated take was slower for it.

## A node's wake-ups

A node tried each group of outputs 3 ms after the frame's end, and again at halves of the time left. With appointments that got worse, since media came later: 256 wake-ups a second in place of 219.

We first wrote a tracker that learned each group's arrival from its failures. It was dropped before it ran, since one absent source would have pushed the whole group to its deadline.
The node already works out every route's timetable, so it now tells playout when each output's media is due. Groups share a wake-up if that costs none of them over half of its time in hand, and a node that stalls shares nothing.
Reports go up to a tenth of a period early, with a wake-up that comes anyway. Together: 146 a second.

Grants still wake a node 15 times a second. Reading them lazily would add up to 15 ms to the round trip that it reports, from which takes' margins are worked out.

## Late slots, once on a path

Where lateness was the rule, every router on a path gathered for half a slot, whether it or the network was the cause: up to 15 ms over three routers. One that has CPU to spare now passes on, within 1.5 ms,
what an upstream router has already gathered. This was not measured between machines.
