# A small step against a camera's drift mutes its sound until the next reports

Found on real processes by a model that tested lip sync, and had written none of it. **It is open.**

**How it showed.** A camera drifted by 20 ppm, and sent RTCP every 5 s. Its clock stepped once by -30 or -63 us, and 110 frames were muted.

**What is known.** We scripted drifts of -20, 0, 20 and 50 ppm, eight steps and seven moments. Steps of 42 and 63 us against the drift always muted until the next reports, and those of 30 us often did.
Steps with the drift, or of 125 us, cost at most 23 frames. Nothing played over a sample out after a long mute.

**Cause, by reading.** The sound's jump is believed but in doubt, until reports or a like step of the picture bear it out (`settle_doubts`).
The step turns the picture's phase round, and its creep turns it back. `Creep::judge_noise` takes two turns for noise, and then follows up to 67 us with no step.

**Why it is not fixed.** The doubt could end if the picture's phase had moved as far as the sound's. But the jump is of 1 to 3 samples, and the sound's creep is known only to about one.
A step of the sound alone might then play out of lip sync, which is worse. That was not built.

**Test.** `edge.Creep.KnownIssuePlaysSoonAfterASmallStepAgainstIt`.
