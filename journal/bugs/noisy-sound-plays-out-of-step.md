# Sound with noisy timestamps played out of step

Found by a model that drew noise for a property test, and reproduced by another over 240 kinds of sender.

**How it showed.** With 22 us of noise, frames played 3 samples out, unmarked, and stayed so after the noise had ended. With 500 us it was 23 samples. On a camera that drifted by 50 ppm the error grew with the drift.

**Cause.** Each wobble was taken off as a step, and marked one frame. So the sound stayed where its first timestamp had put it, though that was as noisy as any, and a creep was taken off with the noise.

**Fix.** Small steps that go both ways, to a third value or in quick succession, are noise. While it lasts the sound is marked beside any other level. Afterwards it plays only if its timestamps put it within a sample of where it lies.
Timestamps that go slowly between just two values are judged as before.

**Not chosen.** To believe the timestamps once they are steady would end the mute, but would also believe a true step that came amid the noise. The fix only marks, so it can misplace nothing.

**Wrong guess.** The steps were at first counted from the stream's start. But it is placed afresh until it plays, and again by its first reports, so they count from then.

**A regression.** That count also took in steps that were no noise, so one clock step, seconds from a wobble, muted the sound for good. So did two opposite steps of both streams within a second.
A model that tested the fix with scripted cameras found both. Now only bouts of noise count, and steps that come while the sound is misplaced.
The count is cleared once both streams have been steady for a second, if their timestamps put the sound just where it lies. The tests are `ClockSteps.BeforeOrAfter*` and `ClockSteps.ThatComeClose*`.

**Left open.**

- Until noise has shown a third value, it is a step or two (`NoisySound.KnownIssuePlaysNothingOutOfStepBeforeItIsFound`). A jump of one sample is rounding or a creep, so slight noise may never show.
- Sound that noise has misplaced is muted until it restarts, unless reports place it (`NoisySound.KnownIssuePlaysOnceItIsSteady`).

**Tests.** `NoisySound.*`, `Creep.InSoundThatWobblesPlaysNothingOutOfStep` and `HandOver.KeepsMarkingSoundThatNoiseHasMisplaced`.
