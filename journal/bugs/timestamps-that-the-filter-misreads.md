# Timestamps that the filter misreads

These were found on real processes, with senders whose content says when it was captured, and compared with the rules that [the filter](../foreign-clocks.md) replaced.

## Rounded pictures from a camera with no genlock (fixed)

At 25 frames/s, timestamps that are rounded to 1 ms show a drift of 50 ppm as one step every 20 s. The pictures come on time, so each step was taken off,
while the sound was resampled to follow its own creep. The two were 167 samples apart after 70 s, and parting. The old rules had them 116 apart.

A small step of a stream that does not creep, the way that the other one does, now leaves the pair unsure. One of just a millisecond is believed, and the pair is then held as reports hold it.
With RTCP or `sync_by_arrival` it plays within 27 samples, and has 5 frames marked at each step. With neither it is muted, since one sample is promised, and `fabric why` blames the rounding. Until that first step the packets are those of a genlocked picture, so that much cannot be seen.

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

## Rounded pictures at 29.97 frames/s (fixed)

Their rounding passes for noise of 290 us, whose bound stays far over a sample. But a timestamp of 0 was not rounded. While each later one is the nearest millisecond
to its count, the count is its time, and the sound plays bit-exact after 2 s. The first that is not restarts the fit: left as sure as it had become, it played a camera 7.5 samples out.

A camera's drift hides in that rounding until it comes to 33 us. So the pair is muted if its sound creeps, which a file's does not. A free-running picture beside sound that
is locked to the stamping clock could still pass for a file until then. That was not measured. At 24, 30 and 60 frames/s the rounding would hide 8 samples or more, so those stay muted.

A file that is joined later is placed by the middle of its timestamps' range, to 17 us, and plays bit-exact after 3 s. That takes them to be rounded to the nearest, as the filter takes any noise to be even.

## What that rounding still hides (open)

**Truncation.** A sender that truncates sends the timestamps of one that rounds, and captures 0.5 ms earlier. Its sound's timestamps say nothing of that, and reports are good to only 3 ms.
Only a first timestamp of 0 tells them apart, and that sender is muted. Joined later, at six phases and both rates, it plays 23 to 25 samples out.
0.8.0 went by the first timestamp, and played the same senders 0 to 46 samples out, and those that round 0 to 24. So the worst case is halved and the mean is about the same, but a sender whose first timestamp happened to be exact is worse off.

**Pictures that alone drift.** A steady sender's leads span 967 us at 29.97 frames/s. A span of 1,000 us was allowed, so the first drift through the rounding went unseen. It now ends the proof.
A joined file whose ties are rounded both ways is muted by that too. These are 480 joined senders in virtual time: 24 phases, both rates, and 3 to 20 ppm either way, for 15 s.

| | Senders over 1.5 samples | Frames | Worst, in samples |
|---|---|---|---|
| 0.8.0 | 476 | about 300,000 | 38 |
| a span of 1,000 us | 185 | 4,929 | 2.7 |
| a span of less, as built | 9 | 61 | 2.0 |
| and a proof of 7 s, not 2 s | 0 | 0 | 1.45 |

The last was not taken, since every such file would be muted for 8 s, not 3 s. The one picture that shows a drift comes once a second, so a short proof leaves some.
Nor does it help pictures that begin at 0. A file's lie at the very edge of what their timestamps allow, so a drift hides for 33 us, and plays up to 2.0 samples out.

## Slews, stalls and steps of a sample (fixed)

These are drawn senders in virtual time. The first two were known as mutes, and the drawn ones showed that they also played out of step.

| Sender | Change | Before | After |
|---|---|---|---|
| slews by 0.2 to 0.8% for 4 s; 30 senders | a picture within 1% of its rate is not refused, unless it has the sibling rate | 1,313 frames wrong, by up to 26 ms; 960 muted afterwards | 0 wrong; 1,952 muted |
| | a fresh line may have a rate of 1% | | 0 and 0, also of 100 senders |
| slews by 0.03 to 9%; 40 senders | those two | 657 wrong | 219 wrong, all at 0.11% |
| | the clock of a picture with the sibling rate is still followed | | 0 wrong, of 100 senders |
| wanders by up to 8 ms; 150 senders | all these, a step amid noise leaves its pair unsure, and the sibling verdict ends on either side | 139 wrong, by up to 235 samples | 2 wrong, by 1.9 |
| stalls and drops pictures; 60 senders | the gateway leaves out their sequence numbers | 62 wrong, by up to two frames; 150 muted afterwards | 0 and 0 |
| | without that, a window with one picture sets no usual arrival | | 0 and 0, of 150 senders |
| steps by 15 to 45 us; 40 senders | the line opens up when rounding ends a break | 10 wrong, by up to 1.9 samples | 0 wrong |

Starting a refused picture afresh, in place of following its clock, also cured the slew of 0.11%. But it forgot the picture's steps and kept the sound's, and 5 of 60 wandering senders then played out of step, where 1 had.
