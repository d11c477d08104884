# Noise held back one plane's word of two clocks, and that plane alone then muted

Found by the seeded search (seed 541001735), once `protection` was judged frame by frame.

**How it showed.** A two-clock route had 259 ms of link offset over a link of 238 ms. On blue alone for 15 minutes, three runs of five muted 62 to 215 frames, most in spells of about a second.

**Cause.** One message that stalled for 3 ms held up the next two. Three late in a row hold word back for a round trip, and four break the link. Less often, two messages were equally late by chance.

**Fix.** A message that has caught up with the one before it was in the same queue, which no step can cause, so it is not counted again. It still confirms nothing.

**Open.** 8 of 36 such runs still mute. With the late messages printed, seven of them had two on the long link that were equally late, by over 17 us.
At one message a beat, that is just what a blip of 8 ms gives. Only the outward messages from that time can tell the two apart, and word of them comes after the frames are due.

| Option | Result |
|---|---|
| [Wait for a third](two-clock-audio-muted-by-noise.md#late-messages-taken-for-steps) | It cleared twelve runs of twelve, but let such blips play misaligned. |
| Always cross long links twice as often | Not built. It doubles those routers' wake-ups, though with both planes up the other plane outvotes the noise. |
| [Do so only while a media link between routers is down](../../experiments/fine-crossing) | 1 of 36 runs mutes. It is not yet in the product. |

With that patch the link is crossed every 1.4 ms, and a step is testified on any two equally late messages of one run that are not side by side. The messages at the beats are still sent, so the pair that showed a blip still shows it.
Noise needs the message between them to be late too. We drew 800 blips of 8.1 to 20 ms and 24 to 1,500 us, on links of 80 and 238 ms beside a cut link. None misaligned a frame, with the patch or without.
All of this was simulated, and the two builds also differed by a few unrelated commits.

The patch fails `drills.seed-7200024887`, which then mutes 8 frames needlessly just after its paused router returns. That was not traced. Of 40 other seeds one fails with it, and none without.
Our guess is a pair of late messages while the other plane is up but not yet measured, in which case the faster crossing should last 3 s longer.

**Guessed wrongly.** That the three were independent, so that only trusting the word would help. And the first test for a queue compared arrival times, which a switch's correction can put out of order.

**Tests.** `drills.noise-on-a-long-link`. `drills.late-pair-on-a-long-link` is expected to fail.

With seed 9 the same drill mutes as `clock_unconfirmed`. That was not traced, and `drills.unconfirmed-on-a-long-link` is expected to fail.

**Later.** The drills that were expected to fail here pass since links are crossed [at every beat](../every-beat.md), unless they are still named `KnownIssue`.
