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
| slots of 20 ms, so that everything moves once a frame | Built, as one constant (`experiments/slots/whole-frames.patch`). `many-nodes-quarter` with 60 ms offsets took 3.45 cores in its one run, against 3.57 and 3.43. A port's frame is over 64 KB, so there were no fewer sends, and more routes were hurried. |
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
| `AtTheLimit`, seed 9436 | By our reading, a source that waited for its closing found a spoiled exchange too late to make another. | A tight route's word is tried for at once. Both pass, but about one calm drawn plant in 150 still mutes one frame (seed 9483). |

We also tried keeping at most 12 ms of a route's slack, and not half, so that fewer routes are hurried. It was taken out unmeasured: a node that stalls writes up to 27 ms ahead, and needs its media by then.

**What it costs.** A hurried frame now comes as late as half of its slack, where it came within about 3 ms of the earliest possible. In simulated quarter `stormy`, three seeds had 99.916%, 99.939% and 99.883% of their frames clean,
against 99.925%, 99.953% and 99.886%. The build compared with was also from before a change to the clocks.

## A node's wake-ups

A node tried each group of outputs 3 ms after the frame's end, and again at halves of the time left. With appointments that got worse, since media came later: 256 wake-ups a second in place of 219.

We first wrote a tracker that learned each group's arrival from its failures. It was dropped before it ran, since one absent source would have pushed the whole group to its deadline.
The node already works out every route's timetable, so it now tells playout when each output's media is due. Groups share a wake-up if that costs none of them over half of its time in hand, and a node that stalls shares nothing.
Reports go up to a tenth of a period early, with a wake-up that comes anyway. Together: 146 a second.

Grants still wake a node 15 times a second. Reading them lazily would add up to 15 ms to the round trip that it reports, from which takes' margins are worked out.

## Late slots, once on a path

Where lateness was the rule, every router on a path gathered for half a slot, whether it or the network was the cause: up to 15 ms over three routers. One that has CPU to spare now passes on, within 1.5 ms,
what an upstream router has already gathered. This was not measured between machines.

## On real processes

An 8-core Zen 5 virtual machine, 6 s a run, in turn: commit 0c7e281 against 5079f7d. **That is all of the work between them**, on the packer and the clocks too, and the clocks' new proof added exchanges.
The host withheld 20 to 280 ms in the 3 s that were counted. Identical runs there differ by a third from one hour to the next.

| Plant | Cores | Wake-ups | Sends | Frames marked |
|---|---|---|---|---|
| `many-nodes-quarter`, three runs | 4.27, 4.41, 4.24; then 3.95, 4.33, 4.09 | 34,400; 28,000 | 84,200; 79,400 | 0, 3, 1; none |
| seed 321, scale 0.1 | 4.66; 3.72 | 40,900; 24,000 | 78,500; 69,000 | none; none |
| seed 322 | 5.95; 4.22 | 65,400; 39,200 | 112,300; 104,100 | 142; 160 |
| seed 323 | 1.79; 1.37 | 14,200; 8,700 | 23,600; 20,300 | none; none |

Runs at scale 0.15 on commits in between gained less or nothing, and lost more frames on two seeds of three: 4.04 cores to 3.80 with 3 and 33 frames marked (seed 303), 4.55 to 4.90 with 12 and 40 (311), and 7.46 to 6.70 with 26,818 and 10,711 (312).
We kept 5 ms of slack in place of 2 to see whether that was the cause. Seed 311 then marked 254 and 46 frames against 175 and 44, on more CPU, so it stayed at 2.

Sends fell far less than in the first table because most are now the clocks': 79,000 of 134,000 a second on seed 311, simulated.

## The whole of `many-nodes`: not reached

On 32 Zen 5 CPUs it takes 28 cores and 6,277 MiB (2,649 with shared pages counted once), plays 99.7% of its frames and failed 3 of 5 salvos, in one run of 10 s with no time withheld. The aim was 14 cores and 6 GiB.
Its quarter takes 2 to 4 cores on 8 CPUs, so each step of its work costs about twice as much when the whole machine is busy. We take that to be shared caches and cores, but could not read the counters.

| Where it goes | Cores |
|---|---|
| 222 output nodes | 8.7, of which about half is the fixed cost of 33,000 wake-ups, and a fifth the kernel's task switch alone |
| 96 source nodes, which wake 300 times a second for their clocks | 4.7 |
| 12 access routers of the rooms | 4.2, of which 1.7 is `sendmsg` |
| the other routers, and the replicas | 7.2 |

| Tried | Result |
|---|---|
| pinning, changed from outside within one run: neighbours together; mixed; groups of four CPUs | 22.7, 23.8 and 24.9 cores against 26.9 and 28.7, but threads waited 72 to 77 s a second for a CPU, against 48. Not kept. |
| `SCHED_BATCH`, in the same run | 25.1. Not kept. |
| gathering news of strain | About 100 changes a second were each flooded to all 369 processes, and hellos whose digests then differed resent every state. The output nodes' and access routers' `sendto` fell from 1.1 cores to 0.4. The plant stayed overloaded. |
| sharing wake-ups when short of CPU, and fetching the clock ledger ahead | Kept. Nothing showed in the total. |
| copying the loaded plant to a heap of its own | 4,480 KiB of private memory became 3,792 in an idle output node. The sum went from 6,417 MiB to 6,277. |

A node has about 4 MiB of its own, a ring of 1.5, and 9.6 of code and libraries that the sum counts 369 times. Ordering functions by use would hide perhaps 3 of those, and free nothing, so it was not done.
What is left to try is fewer wake-ups for sources' clocks, one send for a node's slot and its appointment where they nearly coincide, and reports that wake no thread.
