# Far sound is muted long after a fault (open)

Found by the seeded search, which a model ran after [sparing the nodes a pass over their flows](losing-a-replica-makes-frames-late.md) and changing how planes' losses count.

**How it shows.** Three outputs with sound or picture from 261 ms away are muted for six frames, 11 s after a clock's step and a router's pause.

**Cause.** Not traced, and no fix was tried. The seed passes without those changes. The same drill muted nothing of the kind on about 490 other seeds without them, and 310 with them.
They touch no clock, so our guess is that they only shifted the network's random noise.

Crossing clock links at every beat moved the noise again, and the seed passed by chance. Seeds 347 and 440 of the same drill then showed it, so the test uses the first.

**Test.** `drills.KnownIssue.seed-77200000043`.
