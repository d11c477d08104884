# Noise held back one plane's word of two clocks, and that plane alone then muted

Found by the seeded search (seed 541001735), once `protection` was judged frame by frame.

**How it showed.** A two-clock route had 259 ms of link offset over a link of 238 ms. On blue alone for 15 minutes, three runs of five muted 62 to 215 frames, most in spells of about a second.

**Cause.** One message that stalled for 3 ms held up the next two. Three late in a row hold word back for a round trip, and four break the link. Less often, two messages were equally late by chance.

**Fix.** A message that has caught up with the one before it was in the same queue, which no step can cause, so it is not counted again. It still confirms nothing.
[Pairs](two-clock-audio-muted-by-noise.md#late-messages-taken-for-steps) have their own fix. Twelve such runs now mute nothing.

**Guessed wrongly.** That the three were independent, so that only trusting the word would help. And the first test for a queue compared arrival times, which a switch's correction can put out of order.

**Test.** `drills.noise-on-a-long-link`.
