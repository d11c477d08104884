# A stall hides a source's shortest blip

Found by a model that was making the independent check steady, after a second reader asked it to keep to the promised 4 ms.

**How it showed.** On a busy host, 10 of 2,100 steps of 4 ms in one source played one frame misaligned, with nothing marked. None of 2,100 of 8 ms did.

**Likely cause.** The source stalls between two exchanges, so none falls within the step, though a frame's stamp does. In simulation a stall of 4 ms, 0.5 or 1.5 ms after a step
forward, misaligns three frames in twenty steps. A stall of 2 ms does not, nor does a step back. That the real leaks were stalls was not shown.

**Fix.** We had thought that no message meets such a blip. But the routers go on sending, and the kernel stamps what arrives. That is why a step back was caught: it made a message early.
A step forward made one late, which passed for noise. Routers now send [at every beat](../every-beat.md), and two messages that are equally late within a stall void their links (`Stalls`).
A stall alone mutes nothing. With the denser messages alone, 240 simulated blips of 4 ms in pauses of 4 to 20 ms misaligned 20 frames. With the rule, none.

**Wrong guess.** At first such a pair voided all of the source's links, so one router's step muted sound (`drills.clock-steps`).

**What is left.** If the routers stall too, [nothing meets the blip](../unmeasurable.md#two-histories). A source with one link needs a blip of 8 ms to meet two messages.

**Tests.** `drills.source-blips-as-it-stalls` and `source-blips-within-stalls`.
