# Sound without a proof of one sample

**The problem.** Commentary from ffmpeg, under a camera from ffmpeg, was silenced by 0.2 ms of jitter on the booth's circuit. Both were placed by arrival, so neither was
within a sample of anything. And a camera that ran 0.2% slow showed a black frame at each slip.

## A wider bound in the same byte

A stamp's bound stopped at 25 us. A longer stamp would cost every run of packets on every trunk. The codes above 20 us could never prove a sample, so they now grow
by eighths, to 11 ms. A wide bound is overstated by an eighth at most.

The first sketch let wide stamps confirm frames as narrow ones do. That would have weakened the one-sample promise: a clock's bound includes the step that its links could
miss, so a wide stamp could vouch for a narrow frame before it across a step of 100 us. The ledger keeps wide confirmation apart. It serves only `assumed` sound and
tolerances, and adds what the bound has grown by.

| Case | Result |
|---|---|
| ffmpeg commentary behind 0.2 ms of jitter, on real processes | no silence in 8 s |
| the same circuit with a tolerance of 1 ms, simulated | 1,000 of 1,000 frames play |
| the same with five clock steps, of 40 us to 1.5 ms | 223 of 2,000 frames are muted, and none is further out than it says |

Handing over the booth's node mutes up to 7 frames, on one seed in three. That is not traced.

## Slips

A slip left one frame empty so that every output would mark it. Now picture and sound move on one frame's boundary with no gap. A slow sender at 50 frames/s used to be moved by
two frames at once, which without the gap would run its motion backward. So it is moved one frame at each look, while its content is in time. The slow camera then showed no
black frame in 60 s. Data keeps the gap where it would be repeated, because a cue that acts twice is worse than a frame with none.

At first every move of a source was made so. Four tests then found sound that jumped unmarked just after streams were paired or restarted. Those moves are no drift, and keep their gap.
