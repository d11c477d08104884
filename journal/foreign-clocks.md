# One filter for each foreign stream's clock

**Problem.** A camera with no genlock, whose pictures' timestamps jittered by 100 us, played 51 samples out of step with no fault.
Sound on another crystal lost a frame for each sample that it drifted, and an MKV file's sound was muted. Separate rules guessed at creep, noise,
wobbles and tiny steps, and none of them knew how wrong it might be.

**The check came first.** `TrueTimes` draws senders whose content says when it was captured. Its sound is a slow sine and cosine, so
any one sample gives its place to a twentieth of a sample, resampled or not. A pair is wrong beyond 1.5 samples (one, and what a picture's
rounding hides), or 3 ms where reports place it. A mute is counted if it comes over 1.5 s after any event, once the sender has had time to settle.
These are 20 senders of each kind (`FABRIC_EDGE_SEEDS=600`), about 13,000 frames in most rows, in virtual time.

| Sender | Wrong frames, before | after | Muted while calm, before | after |
|---|---|---|---|---|
| locked | 0 | 0 | 0 | 0 |
| no genlock | 0 | 0 | 1 | 0 |
| sound on another crystal | 33 | 0 | 892 | 0 |
| the same, placed by reports | 3,198 | 0 | 7 | 0 |
| pictures' timestamps jitter | 21,566 | 0 | 581 | 0, after up to a minute |
| sound's timestamps jitter | 0 | 0 | 10,847 | 10,274 |
| sound's take a new error now and then | 1,137 | 0 | 10,396 | 10,847, which is all |
| MKV, with reports | 0 | 0 | 12,937 | 0 |
| playlist, gaps under 1 ms | 0 | 0 | 818 | 0 |
| playlist, gaps and overlaps of 3 to 30 ms | 1,287 | 0 | 435 | 0, but about 4 frames at each join |
| steps of the sender's clock | 437 | **2**, by 1.7 samples | 586 | 0 |
| a run of six steps | 22 | 0 | 6,966 | 0 |
| a step of one stream | 0 | 0 | 0 | 0 |
| outages | 33 | 0 | 549 | 0 |

The filter was tuned on the first five seeds. The changes were not measured apart.

## What was built

- **`ClockFit`** is a Kalman filter of how far a stream's timestamps lead a count of its frames or samples. Content is filed by the count, so a rounded
  timestamp makes no hole. The noise is a quantile of the changes between timestamps, which one step or stray does not move.
- Timestamps that leave the line are a **break**. The sound is marked, and a fresh line takes over once it has held. Arrival then says whether the content moved.
- Steps that **add up** to the same in both streams were of the sender's clock, whatever each stream made of them. Sums replace the matching of single steps, which failed for runs.
- **`Resampler`** steers sound to its place with libsamplerate, only once it is 0.6 samples out. It lands on a whole sample, and is bit-exact again, when the rates agree.
  With a ratio that is set before each call, that library's position is a plain sum. libsoxr was not tried.

## Wrong guesses

- *Open the filter up at any misfit of a tick.* That followed a change of rate at once, but the rounding of sound then upset the rate, and 1,586 of 4,159 frames were
  wrong after a run of steps. It now takes several misfits on one side.
- *Keep the estimate within each picture's own tick.* With a tick of noise that swung the phase, and so the cohort, at frame boundaries. It showed that at 29.97 Hz a
  frame's sound took a new cohort one frame before its picture, since its first sample is after the frame's start. That is fixed too.
- *Believe every small jump of sound that has reports.* It kept the promise, but played up to 1.5 ms out where arrival had plainly shown a step.

## What no filter can do

Sound whose first timestamps are all out by the same amount sends what a right sender does. Only waiting finds it out, and only if the error changes meanwhile.
So sound that does not begin on a millisecond must hold for 1.5 s. One that begins there by chance, or whose error lasts longer, is believed.

When a picture slips by a frame, its sound must jump 40 ms to stay within a sample. No resampler hides that, so that frame is still marked.

## What is left

Jumps of a packet or more still go through `StepBridge`'s trials and `BelievedJumps`, and spares through cohorts. So the folder has not shrunk: the rules that went
were about as long as the filter and the resampler. Filing all sound by its count would let the larger jumps be breaks too.

## The rules in detail

With no reports, sound may be muted at first for 1.5 s if its timestamps do not begin on a millisecond, and for 3 s if the pictures' are rounded at 29.97 or 59.94 frames/s.
