# Noise held back one plane's word of two clocks, and that plane alone then muted

Found by the seeded search (seed 541001735), once `protection` was judged frame by frame.

**How it showed.** A two-clock route had 259 ms of link offset over a link of 238 ms. On blue alone for 15 minutes, three runs of five muted 62 to 215 frames, most in spells of about a second.

**Cause.** One message that stalled for 3 ms held up the next two. Three late in a row hold word back for a round trip, and four break the link. Less often, two messages were equally late by chance.

**Fix.** A message that has caught up with the one before it was in the same queue, which no step can cause, so it is not counted again. It still confirms nothing.

**Open.** Two of six such runs still mute 16 frames of each output once. We take that for an equally late pair of over 17 us, which is just what a short blip gives: [waiting for a third](two-clock-audio-muted-by-noise.md#late-messages-taken-for-steps)
cleared twelve runs of twelve, but let such blips play misaligned.
With one plane we see no safe fix at this rate of messages. Only the outward messages from that time can tell the two apart, and word of them comes a round trip later, after the frames are due. Crossing the link more often would
put three messages in a blip, but takes more wake-ups in every router.

**Guessed wrongly.** That the three were independent, so that only trusting the word would help. And the first test for a queue compared arrival times, which a switch's correction can put out of order.

**Tests.** `drills.noise-on-a-long-link`. `drills.late-pair-on-a-long-link` is expected to fail.

With seed 9 the same drill mutes as `clock_unconfirmed`. That was not traced, and `drills.unconfirmed-on-a-long-link` is expected to fail.

**Later.** The drills that were expected to fail here pass since links are crossed [at every beat](../every-beat.md), unless they are still named `KnownIssue`.
