# Sound follows a creep, and each move is marked

A stream **creeps** if a crystal times its content and another clock, such as PTP, stamps it. Pictures play on the plant's frames, and sound as a count of its samples.
So each stream has a phase: how far its timestamps have left that count. The sound's place is due from the difference of the two phases, and it moves only when it is over a sample from there.

**One crystal for both** is the usual camera. The phases cancel, so nothing moves and nothing is marked. That needs each phase to a part of its unit:
whole ticks and whole samples wander by 1.5 samples against each other, and the sound would be moved to and fro. Each is therefore interpolated by its pace, or fitted by a line if it is noisy.

**Two crystals** part by a sample a second at 20 ppm, and something has to give.

| Choice | Result at 20 ppm |
|---|---|
| Move once the error reaches 1 ms, as 0.7.0 did | Up to 48 samples out, unmarked, and a black frame every 50 s |
| Repeat or drop one sample, as we first did | In step, but cut with no mark. A tone ticks, and coded sound such as Dolby E is damaged |
| Resample | Every sample is altered |
| **Mark a frame for each move, as for any other** | A frame of silence every second |

Only the last keeps the promise that what plays unmarked is in step and whole. It is the hardest on a listener, and the remedy is to genlock the camera.

**Noise is no creep.** Pictures' timestamps that turn round twice in 64 periods count as noisy for the next 1,024. A line through about 64 is followed if its slope is five standard errors from none.
Otherwise the mean of about four is, once it is over two ticks out. A picture may then lie six ticks (3 samples) off the phase.
Sound's first jump of one sample may be rounding, so it only excuses a move. A second the same way shows a creep.

A phase is measured as content arrives, and counts from when that content plays, so a long input buffer adds no error.
