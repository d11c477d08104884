# A router's step beside a long link muted audio on real processes

Found by a model that tested the media path and had written none of it. Part of it is **open**.

**How it showed.** With a venue 280 ms away, a step of 500 us in one router muted up to 48 frames, though the other plane was sound. The same drill passed in simulation.

**Cause.** We ran real processes with every flaw of the word printed. The stepped plane objects for about 2 s, and meanwhile only firm word from the other will do. Every mute followed a gap of 8.1 to 16 ms between
two messages in that other plane, which makes its word thin for a link offset and two frames: eleven here. Messages were 6.7 ms apart, so a wake-up that came 1.4 ms late was enough. Simulated processes wake on time.

The drill also passed partly by luck: 12 of 30 other seeds muted 2 to 13 frames. In those we traced, one message was late by over half of the step, by noise.

**Fix.** In a plant with a long link, all links that join sources are crossed at every beat for 3 s after a slip is heard of. A wake-up may then be 4.6 ms late. And a lone late message is overlooked if it was late by 42 us less than
the slip, where it had to be under half of it. Noise only adds, so it cannot be that step.

| Frames muted, over 30 seeds | Before | After |
|---|---|---|
| four steps, with twelve pauses of 4 ms | 27 to 55 | none in 26, and at most 4 |
| eight steps | none in 18, and at most 13 | none in 23, and at most 5 |

**Cost.** Up to twice the clock datagrams on those links, for those 3 s.

**Open.** A longer stall still mutes. With 50 runnable processes on 32 cores, six and four of twelve steps in two runs muted up to 43 frames. Before the fix five did, so those runs show no gain.

- The stall's own frames cannot be played. The stepped plane is being measured afresh and the other has a gap, so a source's blip then would be seen by no link.
- The others are muted because word is one time, through which all is confirmed, so it cannot leave out a gap. To do so takes another field in every stamp, which has no bit to spare.
  On a long link one stall leaves three gaps, since each direction's messages speak for two instants, so about five frames would still be muted. That was not built.

**Tests.** `drills.router-steps-beside-late-wake-ups`. `drills.KnownIssue.router-steps-beside-a-stall` is expected to fail.
