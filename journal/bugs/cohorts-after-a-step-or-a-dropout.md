# Shared sound was marked beside the wrong cameras after a step or a dropout

Found on real processes by a model that tested the fixes of cohorts and had written none of them. Both are older than those fixes.

| How it showed | Cause | Fix | Test in `edge_test`, `SharedSound.` |
|---|---|---|---|
| One of three cameras stepped its timestamps by 40 ms. Their shared sound was then muted for good beside one that it was in step with, and played 40 ms out beside another. | The step was taken off, so nothing moved, but cohorts went by the new timestamps. The sound then took its own picture's cohort. | A step is left out of the comparison if another stream ran on through it, and the new timestamps fit their arrival no better. | `IsMarkedBesideTheSameCameras*` |
| After a dropout of over a second, sound that was out of step played for 4 to 10 frames. | A silent stream loses its cohort, and its return brought no review. | It does. | `IsMarkedAgainAsSoonAs*` |

**What we did not do.** To leave out every step would mute a camera that starts after all the clocks have stepped together. And sound that has since been placed by the new timestamps must be judged by them: `ThatIsPlacedByACamerasNewTimestamps*`.

**Cost.** By the code, a step that puts a clock right by under a frame no longer ends the marking of sound that is shared with that camera. Lip sync within a source has the same rule.

**Still open, and made by this fix.** A model that tested it found this. Two cameras and their sound step 10 ms together while a third runs on, and then the sound and its own camera restart.
The sound is muted for good beside the second camera, though they are in step. By the code, `discount_steps` then goes by the sound's new timestamps, but still leaves out the second camera's step.
We made no attempt, and kept the fix: the old bug needed only one step, and played sound out of step as well as muting it. The test is `SharedSound.KnownIssuePlaysBesideACameraThatSteppedWithIt*`.
