# A whole site stepped, and one frame played misaligned

Known from the project's own records. It is fixed, except in a site that plays on alone, where no fix is possible.

**How it showed.** A room held both sources and the destination, and stepped as one. Of 144 steps, 41 played a misaligned frame at a link offset of 10 ms, and 1 at 30 ms. A step forward of 30 ms did so
about half the time at 15 ms.

**Causes.** Only the links to the plant's middle can show such a step. A step forward needs two late messages and the second's stamp, which took up to 25 ms, and playout waited 6. A large step forward also brings
the frame due at once.

**Fix.**
- Links that lead out to two source nodes and a link offset under 32 ms exchange at every beat, with Follow_Ups. They show a step in under 8 ms.
- A frame from two clocks on its own side of the middle is not written early until that has had time, with one message to spare. It waits until 8 ms after its end even if it is due, by up to 3 ms.
- After a gap between wake-ups, a router lets no word past the gap until a message from the middle has arrived on time. So the frame is marked if the gap was a step.

At link offsets from 5.5 to 33 ms, 1 of about 1,800 steps now played misaligned, at 6 ms.

**Cost.** Such a link has about 800 more datagrams a second each way; Larkspur has none. Those routes cannot write as far ahead of a stall: with stalls of up to 24 ms for 5% of the time, 0.2% to 0.6% more of their frames
were late in simulation. Under 8 ms of link offset they appear up to 2.5 ms after they are due.

## When the links to the plant are silent

**How it showed.** With the uplinks cut, stalled or queued at about the time of the step, 395 of 1,200 drawn steps played a misaligned frame.

**Causes.** Silence was taken for consent. And a router whose own uplink was dead held no word back after a gap, so a step forward got through by that plane even while the other uplink worked.

**Fix.** A `Lookout` testifies that such a link is silent, as soon as a step would have been testified. The destination marks the frames of two clocks that silent links cut off from the middle, until a message
comes on time or the root would be given up. A router with dead uplinks holds word for 50 ms after a gap. None of 3,200 drawn steps is now misaligned, at link offsets from 7 to 100 ms and uplinks of 0 to 80 ms.

**Cost.** A site that loses both planes mutes its own two-clock routes for 0.44 s. A dead uplink is testified four times a second. Signaling messages are 6 bytes longer.

**Missed at first.** A model that tested the fix found that it did nothing on real processes, and nor had the faster exchanges above. Real routers keep no levels of other nodes' destinations, and simulated ones do, so no
router knew that it guarded a site. The outline of a destination now says whether it has several. `Outskirts.ARouterThatHasPrunedItsPlantStillGuardsItsSite` tests that. The same model saw that an uplink with 7 ms of stated jitter
passed for silent, which muted the room with no fault. The wait now allows for it (`drills.room-behind-jitter`).

**Not built.** To hold word at the site's routers until an uplink has agreed would delay every route that leaves the site. A chain of positive word from the middle lags by an exchange at each hop, and would mute
tight routes two routers out for good.

## What is left

A site that is cut off must play on, and so must one that has lost its only uplink. Add the same amount to every oscillator in it at one instant: each difference between two stamps is as it was, and so is every
message. No rule can mark that frame without marking those of a site that has not stepped. The sound moves against the picture just as it does when one clock steps.

A plain RTP output cannot wait past its due time, so it needs a link offset of 8 ms.

**Tests.** `drills.room-steps-whole`, `room-steps-unheard`, `room-leaps-on-one-plane` and `room-loses-its-uplinks`. `drills.Limit.room-steps-alone` is expected to fail.
