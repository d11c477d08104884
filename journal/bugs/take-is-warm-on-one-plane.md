# A take of a flow that played nearby in one plane alone lost 15 frames

Found by the seeded search.

**How it showed.** In seed 600009684 the venue is 177 ms away. A node's blue link was cut, so a flow that only it played came to the room on red
alone. The venue's red router then died. Before anyone could know, another node took that flow, and cut on what red had brought. Blue needed a round
trip to bring it.

**Cause.** A frame was named for the quicker plane, though the other was a third of a second behind.

**Fix.** If a flow plays over 20 ms of round trip nearer in one plane than in the other, the frame waits for both.

**Cost.** Such a take is as slow as a cold one. That needs a fault, or a destination that takes one plane.

**Tests.** The drill `seed-600009684`.
