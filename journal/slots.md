# Slots, in place of one tick for the plant

## The problem

Every router and source woke once a tick, and the tightest link offset anywhere chose the tick. With 1% of its media Larkspur still took 3 cores,
in 51,000 wake-ups and 713,000 system calls a second. One 10 ms monitor put a plant of 369 processes on a 0.5 ms tick, and it took 27 cores.

## The roofline

A frame has one deadline, so in principle each link sends, and each process wakes, once a frame. Clocks set a higher floor: a source must ask a parent
every 4 ms to see a step that comes back, and routers between sources every 8 ms.

| Larkspur, a second | With a 2 ms tick | Once a frame | With the clocks' needs |
|---|---|---|---|
| wake-ups | 51,000 | 5,600 | about 20,000 |
| sends on 200 media links, before splitting into 64 KB batches | 100,000 | 10,000 | the same |
| batches that the bytes need in any case | 75,000 | 60,000 with runs | the same |
| clock datagrams | 50,000 to 59,000 | | about 45,000 |
| hellos | 11,000 | | none where something else crosses |

These are estimates from the plant's shape. They say that ticks could give back half of the wake-ups and few of the sends, since bytes decide those. The
larger gain is indirect: a run of one flow's packets is as long as the time between sends, and work goes by the run.

## The designs

| Design | What a hop adds | Why not, or why |
|---|---|---|
| free ticks, each as long as the slack allows | a whole tick | Larkspur's furthest route has 21 ms to spare over 7 processes. Spending half gives the 2 ms tick that it had. |
| wake on arrival | almost nothing | Six venues reach a room at six times, by three cores, so each frame is sent on many times over. |
| appointments booked by joins, for each stream | what is booked | Not built. It needs state for every stream and port, and a warm take must still rebook the whole path. |
| a tick that locks on to its upstream's | little, as a rule | Not built. Nobody can say beforehand how long a route will take, so nobody knows which to hurry. |
| **aligned slots, and hurrying the rest** | 1 ms | Phases come from the plant file, so a node can work out exactly what slots would cost a route. |

Real processes on their first routes, 3 s a run, on an 8-core machine whose speed varied by a third from hour to hour. Its host withheld 0.1 to 2.1 CPU seconds in each
run of about 10 s, launch included. `experiments/slots/run` repeats it. Every design here already carries runs, and hurries what its own timing cannot carry.

| Design | Quarter Larkspur: cores, two runs | Wake-ups | Sends | A drawn plant of 37 processes: cores | Wake-ups | Sends |
|---|---|---|---|---|---|---|
| **aligned, 10 ms** | 2.93, 2.93 | 17,700 | 77,800 | 2.42 | 20,700 | 39,300 |
| aligned, 5 ms | 3.43, 3.48 | 24,400 | 83,500 | 3.47, and it marked frames | 26,900 | 45,800 |
| free ticks of 2 ms | 4.66, 4.96 | 38,700 | 109,200 | 3.83 | 30,500 | 79,500 |
| free ticks of 10 ms | 4.55, 4.56 | 49,200 | 99,000 | 2.84 | 20,300 | 41,700 |
| on arrival (all hurried) | 4.73, 4.55 | 43,000 | 95,000 | 2.68 | 21,100 | 42,200 |

A second drawn plant, of 133 processes, overloaded that machine under every design (6.3 to 7.5 cores), and aligned slots did worst there, with 1,500 marked frames a second
against 240 to 610. That run was before the changes under [Lateness](#lateness-that-feeds-on-itself), and was not repeated.
Drawn plants gain less than Larkspur: most of their frames do not end on a slot, so many routes are hurried.

Earlier that hour, on the same machine, the release before and this design (with runs) took 4.26 and 1.98 cores on a quarter Larkspur, and 7.3 and 3.3 on `many-nodes-quarter`.
**The whole plant gained far less.** On 32 Zen 3 cores match day took 10.8 to 11.7 cores against 12.2 to 15.6. A quarter plant keeps all 48 routers, so it overstates what wake-ups cost.

**What it cost.** A frame's last packets reach a Larkspur room about 21 ms after its end, from any venue. Those of the nearest venue used to come in about half that, so its routes
have less in hand for a stall. Simulated take times did not move, since joins and backfill never waited for a tick. Clock datagrams did not fall: they are about 61,000 a second.

## Cues

A missed slot would cost 10 ms at each hop, and `microburst` allows 3 in all. The sender cannot know that its link is slow, so the receiver must notice, and it must tell "late" from
"nothing to send" and from "half of it has come". So the last datagram of each send says through which slot the sender is complete. A router that lacks a cue listens on its socket until it comes.
A flag in place of a slot's number was thought through and dropped: on a leaf and a spine that feed each other, each would wait for the other for ever.
Waking the receiver by the urgent lane was dropped too, since media on two sockets is reordered.

## Hurrying

A node that cannot afford slots says so along the path, and restates it every 400 ms. Routers keep only which of their ports hurry for which others.

| What failed | How we knew | Cause and fix |
|---|---|---|
| Four monitors lost the same frame. | a drawn plant | Its last packet had left in an ordinary slot and was waiting at a router, so at the frame's end the source had nothing to send. A hurried cue now goes even with no media. On a ring that cue then went round for ever, so a bare one is not repeated at once. |
| Two-clock routes were muted now and then. | drawn plants | The source asked whether its clock was confirmed, and not whether a packet had said so. |
| A warm take to a tight, far destination would get its second frame late. | reasoning | Word to hurry must reach the source, so admission counts such a flow as cold. |
| An access router sent to each node three times a frame. | counts | Every router gathered for an equal share. The last now has most of it, and `many-nodes-quarter` fell from 84,000 sends a second to 76,000. |
| In the whole of `many-nodes`, routes between rooms were hurried to the last router. | counts | They go against the slots' order only on the way up. A node now says how many routers can keep to their slots. Hurried sends fell from 10,800 a second to 8,300, but all sends did not (455,000, then 468,000 on a busier machine), so no saving in CPU is shown. |

## Clocks

Sources wake on beats of 3.3 ms, and send one beat after the frame's end, so the slot already carries the confirmation.

- Routers between sources now exchange as each frame ends, with a Follow_Up, so that tight routes need no faster ticks. At first that Follow_Up was sometimes dropped, because a crossing could be used
  only twice: 4 of 200 joint steps then played misaligned at offsets of 9 and 14 ms, and none after.
- We left out Follow_Ups that no stamp waits for, and so by mistake never checked those exchanges' outward crossings. Testing that found an older hole: a blip of 4 to 9 ms that only one parent saw was put down
  to the parent. Of 600 such blips, 14 played misaligned before slots, 9 with them, and 3 after both fixes. Those three were steps back of 1 to 1.6 ms that lasted under 6 ms. Their cause was not traced.
- After a stall a source sent its frames before its clock was confirmed again, and word of that waited a slot: 507 muted frames in 10 s of simulated `stormy`. Its cue now says that it is behind, and there were none (on another seed).
- Exchanging only where a two-clock route depends on it was not built. In both reference plants nearly every source node has such a route.

## Hellos and the link timeout

Clock messages cross every link at least every 40 ms, so they now show that it is up, and a settled link has a hello every 200 ms.
A link's round trip says nothing of its silences, which are what time it out, so the timeout follows those: after two in 10 s it is half as long again as the last.
One is not enough, or a router that was paused once would be slow to be missed when it died.

## Lateness that feeds on itself

On 32 Zen 3 cores `many-nodes` collapsed: 29 cores, 74% clean, and 528,000 sends a second. Late routers sent on every 1.5 ms to 37 nodes each, and 222 nodes tried their waiting frames every millisecond.
A router whose slots are often late now sends at most twice in one, and a waiting frame is tried again halfway to its time. The quarter plant on 5 CPUs, 86% busy, then sent no more than on 8, and marked 0.6% of its frames.

The whole plant, on a 32-core machine that was also compiling, then marked nothing in 4 s, on 19.5 cores and 455,000 sends a second.

On 44 machines 45% of slots were late, and noisy links slipped all the time, each testimony waking every router. Those wake-ups are now rationed.
We guessed that a slot's burst took too long at each hop, and had routers that another machine feeds send each slot in five parts (`experiments/slots/parts-between-machines.patch`).
**That was worse**, since those tunnels are limited by CPU and not by bursts. In one 30 s run each it lost 5.3% of frames against 0.75%, on 40.7 cores against 28.6, and a room's machine took in
20,800 datagrams a second against 14,800. The release before took in about 18,000, so the aim of a quarter is far off.

Slower repair checks uncovered a fault that they had been hiding. A router kept what it had asked upstream after it left a stream. If a hello rejoined it just before the next join, that join's backfill was taken to be on its way.
