# Timestamps that the filter misreads

These were found on real processes, with senders whose content says when it was captured, and compared with the rules that [the filter](../foreign-clocks.md) replaced.

## Rounded pictures from a camera with no genlock (fixed, by muting)

At 25 frames/s, timestamps that are rounded to 1 ms show a drift of 50 ppm as one step every 20 s. The pictures come on time, so each step was taken off,
while the sound was resampled to follow its own creep. The two were 167 samples apart after 70 s, and parting. The old rules had them 116 apart.

A small step of a stream that does not creep, the way that the other one does, now leaves the pair unsure. Believing it instead would keep the sound playing,
but up to 24 samples out, where one is promised. Until that first step the packets are those of a genlocked picture, so that much cannot be seen.

## A clock that wanders fast (fixed, but for jitter)

Both streams were stamped by a clock that swings 0.5 ms either way in 19 s, and the sound played up to 5 samples out. A trace of each misfit showed three causes.

- The filter opened up only when a misfit passed its tick and twice the scatter. In a fast creep that scatter is just rounding, and for sound the sum lay beyond the gate.
  So the sound's line lagged until it broke, while the picture's turned. The mean misfit now opens it too, as does any misfit that would break it with no leap.
- That break was judged a step of 50 us, and taken off. A break in which no timestamp has leapt is now always a turn.
- A line that rests on noise had a bound from its variance alone, which assumes a steady clock. The bound now includes any mean misfit that noise cannot explain.

These are 20 drawn senders of each kind, in virtual time. The changes in a row were not measured apart.

| After | Wander of 0.1 to 1 ms: wrong of 13,352 | muted while calm | With jitter of 5 to 60 us: wrong of 25,042 |
|---|---|---|---|
| nothing | 1,454, by 5.5 samples | 2,242 | not run |
| the mean misfit, and no step without a leap | 14, by 4.0 | 317 | 462, by 7.4 |
| opening at the gate or once noise is over, and a lag in the bound | 0 | 0 | 31, by 5.0 |
| that lag from a longer mean, which no break clears | 0 | 0 | **10, by 2.0** |

The shorter mean, at 5 sigmas, also muted 11 frames of steady senders. So did opening the filter on slight jitter, for 60.
Clearing the mean at each opening, and opening at the gate with no lag, each put a `Creep` test a sample out, and were dropped after the last row was taken.
What is left is the time that a turn needs to show through jitter, which `TrueTimes.KnownIssueJitter` pins. Such senders are muted for four frames in five.

## Rounded pictures at 29.97 frames/s (fixed for a file that is heard from its start)

Their rounding passes for noise of 290 us, whose bound stays far over a sample. But a timestamp of 0 was not rounded. While each later one is the nearest millisecond
to its count, the count is its time, and the sound plays bit-exact after 2 s. The first that is not restarts the fit: left as sure as it had become, it played a camera 7.5 samples out.

A camera's drift hides in that rounding until it comes to 33 us. So the pair is muted if its sound creeps, which a file's does not. A free-running picture beside sound that
is locked to the stamping clock could still pass for a file until then. That was not measured. At 24, 30 and 60 frames/s the rounding would hide 8 samples or more, so those stay muted.

A file that is joined later stays muted (`TrueTimes.KnownIssueRounded`). The middle of its timestamps' range would place it to 17 us, but only if they were rounded to the nearest.
Truncated ones look the same, and would play 24 samples out.
