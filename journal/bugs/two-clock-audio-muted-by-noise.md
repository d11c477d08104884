# Two-clock audio was muted for a few frames with no need

Found by the seeded search, and on real processes by a model that tested the media path and had written none of it.

## First causes

| Seed | Cause | Fix |
|---|---|---|
| 98001425 | Noise was testified as a slip for 6 ms, 280 ms away. It was taken to have lasted until its end was heard, which muted 18 frames. | Such a testimony says how long it lasted. That left 3. |
| 122098547, one of its two outputs | Noise spoiled an exchange in both planes, and the next word came just as the frame was due. | An output that is playing waits up to 3 ms for word, as it does for a take. |

The other seeds on record for these mutes now pass: 121014869, 120010889, 120027593, 120014345, 122042255, 122040455, 98055809, 98069645 and 98129285. So do 98001425, and 310016142, which lost two frames
after a take, with a link cut in one plane and loss in the other. Each rests on a coincidence of noise, which moves whenever the traffic changes, so that does not show their causes to be gone.
Those that lasted seconds look like [a link that kept a wrong rate](link-keeps-a-wrong-rate.md).

## Late messages taken for steps

We replayed each with every late message printed.

| Case | Cause | Fix |
|---|---|---|
| seeds 120037121, 120072779 | Two equally late messages were testified while a router was down. They are just what a short step forward gives. | The testimony is withdrawn once the outward messages from that time, under 8 ms apart, have all come on time. |
| seed 122098547 | A message 12 us late kept one plane's word thin for a round trip, and the other plane objected. | A late message is overlooked if those around it were on time and under 8 ms apart, and it was late by less than the bounds may sum to. |
| a router's step beside a link of 280 ms | A third of the time some late message was waiting to be cleared, and after any slip it might have been the same step. | Long links are crossed at every beat. Such a lone message is overlooked if it was late by under half of the slip. Noise only adds, so it cannot be that step. |

We had thought that comparing sizes would pass a step that noise had added to. That holds only of a test for equal sizes, and not of one for a smaller.

**Cost.** A long link has about 200 more datagrams a second each way. Pairs of late messages would then be commoner, so it takes three there, if they are late by under 17 us. That was 50 us at first, and a model that tested it showed that a 9 ms blip of 45 us
then played misaligned (`drills.room-blips-far-out`).

**What it lets through.** A blip of under 8 ms, which is outside the assumptions, may now be overlooked where chance had caught it. We drew 1,200 blips of groups of clocks, on links of 3 to 238 ms, some beside a cut link or
a router's step. The 600 of 8 to 20 ms misaligned nothing, before or after. The 600 shorter ones misaligned 28 frames before and 16 after, since long links are crossed more often.

**What is left** is **open**. A stall of the other plane [still mutes beside a router's step](router-step-mutes-on-a-busy-host.md), as does noise as large as the step.
So can noise in both planes at once, on a link offset with no slot to spare (`drills.noise-in-both-planes`). The search found that as seed 610073669, and 4 of 500 runs of 14 s on its plant show it.
We see no safe fix. When the frame is due, the latest exchange in each plane was late, which is also all that a step in the source would have shown by then. To wait longer makes the frame late,
and to admit only routes with a slot to spare refuses some that play. A link offset one slot longer avoids it.

**Tests.** `drills.seed-120037121`, `seed-120072779`, `seed-122098547` and `router-steps-far-away`. The three seeds have no long link, so their traffic and noise are as they were.

**One more seed** from the search is open and not traced. In `drills.seed-1310002175` a venue steps, and a route between two other clocks had a frame muted. It passes since its timing moved.
The same faults passed on all of 100 other seeds, so we take it for a coincidence of noise.

Seed 1310002175 has since become a passing drill. It stopped failing when the rules for [late messages](step-hides-behind-an-equal-delay.md) changed, and was not traced.

**Later.** The drills that were expected to fail here pass since links are crossed [at every beat](../every-beat.md), unless they are still named `KnownIssue`.

**Tried again.** `drills.noise-in-both-planes` passed with seeds 1 to 500, where 4 of 500 once failed. `drills.seed-1100075363`, in which noise had left a route `single` for 3 s, passed with seeds 1 to 300.
Noise on a very long link [does still mute](far-sound-is-muted-long-after-a-fault.md).

## Two late messages beside a router's step

`drills.router-steps-far-away` muted 3 frames with its own seed, and failed with 17 of seeds 1 to 100.

**Cause.** After a slip of 500 us, the sound plane's long link had a message 41 us late, and the next one 8 us late. Lateness well under the slip was overlooked only if the messages on both sides were on time,
so this left that plane's word thin for a round trip. But a long link is wary only because a late message may be the same step, and noise only adds, so neither of these could be.

**Fix.** A slip makes a long link wary only if it has a message about as late, or two in a row that were plainly late. Otherwise the link is judged as if there were no slip. Short links are judged as before.

| Tried | Of seeds 1 to 40, which fail |
|---|---|
| nothing | 1, 3, 5, 7, 9, 12, 24, 27, 29, 32, 34 |
| let a neighbour that is too little late to be doubted end the run; dropped | 1, 7, 12, 24, 27, 29, 32 |
| **the fix** | 7, 12, 24, 27, 32 |

Of seeds 1 to 100, 9 now fail, and all were among the 17. We also drew 960 blips of a whole site, of 25 to 400 us and 8 to 14 ms, each from 0.3 s before a router's step to 0.7 s after it. None misaligned a frame, before or after.

**Still open.** Each of those five seeds has a message that is late by about the step or more, which may be that step. `drills.KnownIssue.router-steps-beside-noise` has seed 7.
