# A step played misaligned when the only link that could see it grew by as much

Found by the seeded search (seed 41700001721). All figures are simulated, and are from the branch where this was first fixed.

**How it shows.** A venue's red uplink is cut. The venue steps by 27 us for 93 ms, and for the same time its blue uplink is 27 us longer each way. Eight frames play 27.7 us out of step, unmarked.

**Cause.** The step and the delay cancel one way, and add up the other. With every message printed, those to the core were on time, and those to the venue were all 54 us late.

1. The venue's router testified on the second late message, and the red links were called blind. That would have muted the frames.
2. The lateness ended just short of the 0.1 s after which a link is measured afresh, and its bound widened.
3. Every outward message had been on time. The router took that to prove that the late ones were noise, and withdrew its testimony before the frames were due.

That proof holds only if the path has not changed, and a run of equally late messages shows that it has.
Nor did the link slip for four messages in a row that disagree: the two directions share that count, so each outward message set it back.

A source's own link has the same hole by a shorter way. Its confirmation waits while the link is late, and then passes over that time. Only links between routers testified to lateness at all.

**How wide it is.** We drew steps of 22 us to 2 ms, either sign, for 15 to 90 ms, each inside an equal delay on blue and a cut of red. A venue's step played misaligned in 9 of 48 runs, and a single source's in 19 of 48.

**What any fix must cost.** A link that is 54 us longer one way, with no step, gives the same messages. So where no other link joins the two clocks, those frames must be muted too, as they already are if the change lasts.

**Fix.** `LateRuns` records the fact: for each direction, how long it has gone with no message on time. A run of 14 ms that is more than noise voids that plane's confirmation, makes the link blind, and between routers is testified for good.
Only the other direction being as late for the same time clears it.

We drew a wider kind than the first: a source, a source with one router, or a venue; a delay both ways or one way, within 6 us of the step, and up to 20 ms longer at each end; the other plane cut, dead, growing too, or sound; 14 to 200 ms.

| Step by step | Runs misaligned |
|---|---|
| before | 54 of 600 |
| late runs, cleared when the latest messages each way are alike | 7 of 600 |
| cleared only by a run the other way at the same time, and frames that one plane confirmed wait 32 ms for testimony | 5 of 1,200 |
| no testimony is excused during an unexplained run, and a link stays blind just after one | 1 of 600, and 5 of 700 fresh ones |
| the same, with blips under 30 ms and 18 to 45 ms of link offset to spare | 1 of 1,200 |

**Cost.** With no step and both planes up, a one-way delay marked frames in 12 of 300 runs, against 8. A frame that is written early counts when due, so the wait slows no take.

**What failed.**

- *Comparing the latest message each way.* If one way grows before the step, the step passes its lateness to the other way. The last late message out then matches the first one in, and passed for a reroute.
- *Any three late messages.* A host that keeps stalling makes those, and two that are equal by chance.
- *Having the far end testify to a late pair too.* On a long link its withdrawal comes a trip later, and 48 frames were muted where 6 had been. It now waits for 14 ms of them.
- *Having a source's links testify.* With both planes up, 25 one-way delays muted 242 frames, where they had muted none.

**What is left** is the step's first frame, where that is due within about 24 ms of its arrival. All such runs had 20 ms or less to spare. The step may begin in the frame's last millisecond, and the link is crossed every 7.7 ms.
So by the deadline the destination can have heard of one late message, or none, with the other direction on time. A calm link gives just those messages every few seconds.
To mute for them is to mute every such route that has one plane. It is [an assumption](../../docs/guarantees.md#assumptions).

**Tests.** `drills.seed-41700001721`, `drills.*-grow` and `*-grows`, and `drills.Limit.frame-is-due-before-a-masked-step-shows`. The search's `clocks` theme draws the kind.

## Noise beside testimony that stands

Testimony that stands made an older fault commoner: 2 of 1,500 seeds of the `clocks` theme muted needlessly. While a slip is open, a site's uplink with one late message is called blind, and stayed so for good.
With a slip in one plane and such a link in the other, no part held most of the clocks. The witness now acquits that link, once its outward messages have come on time and it has had no late run.
Both seeds then pass, and a one-way delay marks frames in 7 of the 300 runs. The test is `drills.one-way-delay-beside-noise`.

**The wait has a cost on a stalling host.** With stalls of up to 24 ms for 5% of the time, a 40 ms offset and only two-clock routes, 56 of 60,000 frames were late or muted, against 28 without it.

**Not kept.** Crossing a lossy link between routers at every beat, once loss has voided it. At 15% loss in both planes it cut the frames muted for their clocks from 73 to 18 in 40,000, but at 5% it showed no gain.
