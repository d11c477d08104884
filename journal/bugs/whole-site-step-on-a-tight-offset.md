# A whole site stepped, and one frame played misaligned

Known from the project's own records. It is fixed while the site's links to the plant work, and the rest is **open**.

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

**What is left.** Silence is still taken for consent. If the links to the middle lose or hold their messages just then, the site sees exactly what it sees when it is cut off and has not stepped, and a site that is cut off
must play on. A plain RTP output cannot wait past its due time, so it needs a link offset of 8 ms.

**Not done.** To mark every frame that is due before testimony could come would mute such routes for good, at link offsets that play today.

**Tests.** `drills.room-steps-whole` had 6 misaligned frames, and has none. `drills.KnownIssue.room-steps-unheard` is expected to fail.
