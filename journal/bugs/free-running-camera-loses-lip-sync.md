# A free-running camera played out of lip sync, and its sound was cut with no mark

Found by models that tested [the first fix of a creep](sound-stays-behind-when-a-picture-creeps.md). The last two rows were found by the model that fixed the others.

| How it showed | Cause | Fix |
|---|---|---|
| Up to 3 samples out, with two frames marked for each two samples of drift | The sound's creep was taken for steps | [Sound has a phase too](../sound-follows-a-creep.md) |
| Single samples were dropped or repeated, unmarked | That was the design, and the tests allowed one sample between frames | Every move marks a frame, and the tests allow none |
| A sample or two stayed after each small step | What crept while the step was judged was taken off with it | The pace says how much was creep. If both streams stepped, their timestamps settle it |
| About 5 samples stayed after each outage | What crept in the gap passed for a step | A jump that the pace explains is creep |
| 57 samples out, for good, after a step of 1.2 ms | The step happened to equal all the creep so far, and passed for undoing a change of phase | Creep is left out of that comparison |
| Up to 108 samples out, where two timestamps in three had a tick of noise | They passed for rounded, and the creep was not followed | It takes six ticks to be uneven, and noise is fitted by a line, which does not lag |

**What failed.** Believing a sound's jumps of one sample while taking off larger ones let timestamps that only wobble gain 65 samples. A creep that has not kept one way for four jumps is now cancelled by the steps against it.
Two moves three frames apart marked the frames between, since only one splice was remembered.

**Left open**, each as a `Creep.KnownIssue`.

- Until the sound's timestamps have jumped, nothing says where between two samples they were rounded. About 1 drawn camera in 100 began 2 samples out.
- A creep is not followed through pictures' timestamps that are uneven. A line would fit them too, but would take a step that is within their noise for a slope. That was not tried.

Nor is a creep followed through sound's timestamps that wobble by two samples, but [such sound is now marked](noisy-sound-plays-out-of-step.md).

**Tests.** `creep_test.cpp`, with `Drawn.FreeRunningCameras`, and `HandOver.MarksNothingOfAFreeRunningCamera`.
