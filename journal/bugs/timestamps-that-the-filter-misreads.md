# Timestamps that the filter misreads

These were found on real processes, with senders whose content says when it was captured, and compared with the rules that [the filter](../foreign-clocks.md) replaced.

## Rounded pictures from a camera with no genlock (fixed, by muting)

At 25 frames/s, timestamps that are rounded to 1 ms show a drift of 50 ppm as one step every 20 s. The pictures come on time, so each step was taken off,
while the sound was resampled to follow its own creep. The two were 167 samples apart after 70 s, and parting. The old rules had them 116 apart.

A small step of a stream that does not creep, the way that the other one does, now leaves the pair unsure. Believing it instead would keep the sound playing,
but up to 24 samples out, where one is promised. Until that first step the packets are those of a genlocked picture, so that much cannot be seen.

## A clock that wanders fast (open)

Both streams are stamped by a clock that swings 0.5 ms either way in 19 s. The sound plays up to 5 samples out, and the rule above then mutes it. The old rules kept it within one. At 0.3 ms all is well.
The likely cause is that one stream's filter takes a change of rate for a small step, which is taken off, while the other's follows it. The test is `TrueTimes.KnownIssueAClock`.

## Rounded pictures at 29.97 frames/s (open)

Their rounding passes for noise of 290 us, whose bound stays far over a sample. The old rules took the first timestamp at its word, which is right for a file that
begins at 0. The error repeats every 30 frames, so a filter that knew of rounding could place them in a second. The test is `TrueTimes.KnownIssueRounded`.
