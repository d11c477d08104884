# Two-clock audio was muted for a few frames with no need

Found by the seeded search, and on real processes by a model that tested the media path and had written none of it. Some causes are fixed, and three are **open**.

## Fixed

| Seed | Cause | Fix |
|---|---|---|
| 98001425 | Noise was testified as a slip for 6 ms, 280 ms away. It was taken to have lasted until its end was heard, which muted 18 frames. | Such a testimony says how long it lasted. That left 3. |
| 122098547, one of its two outputs | Noise spoiled an exchange in both planes, and the next word came just as the frame was due. | An output that is playing waits up to 3 ms for word, as it does for a take. |

The other seeds on record for these mutes now pass: 121014869, 120010889, 120027593, 120014345, 122042255, 122040455, 98055809, 98069645 and 98129285. So do 98001425, and 310016142, which lost two frames
after a take, with a link cut in one plane and loss in the other. Each rests on a coincidence of noise, which moves whenever the traffic changes, so that does not show their causes to be gone.
Those that lasted seconds look like [a link that kept a wrong rate](link-keeps-a-wrong-rate.md).

## Open

**Two equally late messages, while a router is down** (seeds 120037121, 120072779). They are just what a short step forward of the far side would give, and the dead router leaves no other link to say otherwise.
We built the withdrawal of such a slip once an outward message from between the two had arrived on time. It cleared neither seed: the two came under 1 ms apart, with nothing between. To accept outward messages
from either side of them would have let a short blip play misaligned, so the attempt was taken out.

**Noise in both planes at a frame's end** (seed 122098547). Word rides on media, and the next slot came 1 ms after the wait had ended.

**A router's step beside a long link.** On a link of 280 ms, a late message is cleared only a round trip later, so a third of the time one is waiting. While any link has slipped, that message may be the same step, and the
sound plane's word is thin. A stall does the same. Over 12 simulated runs, eight steps muted 2 to 28 frames, where they had muted 6 to 44. Comparing the lateness with the slip's size would clear most of them, but would pass a step that noise had added to.
So would ignoring a router whose links have all slipped, if a second step hid behind it. Neither was built.
On real processes twelve steps muted up to 4 frames each in one run, and up to 27 in another on a fuller host. The mutes of 70 frames did not come again, and were not traced.

**Tests.** `drills.KnownIssue.` with `seed-120037121`, `seed-120072779`, `seed-122098547` and `router-steps-far-away` are expected to fail.
