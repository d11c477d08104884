# Sound follows a creeping picture by single samples

Pictures play on the plant's frames. If a camera's phase of capture creeps against its own timestamps, its sound must move as much to stay within a sample.
At 20 ppm that is one sample a second, for as long as the camera runs.

| Choice | Result at 20 ppm |
|---|---|
| Move once the error reaches 1 ms, as 0.7.0 did | Up to 48 samples out, unmarked, and a black frame every 50 s |
| Mark a frame for each move, as for any other | A frame of silence every second |
| Resample | Every sample is altered |
| **Repeat or drop one sample** | In step, with nothing marked |

**What it costs.** This is the one place where a foreign stream's sound is cut without a mark. A steady tone may tick, and coded sound such as Dolby E is damaged.
`edge_samples_nudged` counts each. A sender whose pictures keep to the grid of its own timestamps is never nudged, however its clock drifts against the plant's.

**Noise is no creep.** Timestamps that turn round twice in 64 periods count as noisy for the next 1,024. Only the mean of about four is then followed, once it is over two ticks out,
and a picture may lie six ticks (3 samples) off the phase. To treat them as rounded would have let a noisy camera creep 1 ms out, unmarked.

The phase is measured as a picture arrives, and the sound moves when that picture plays, so a long input buffer adds no error.
