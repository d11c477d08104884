# Shared sound was marked beside the wrong cameras after a step or a dropout

Found on real processes by a model that tested the fixes of cohorts and had written none of them. Both are older than those fixes.

| How it showed | Cause | Fix | Test in `edge_test`, `SharedSound.` |
|---|---|---|---|
| One of three cameras stepped its timestamps by 40 ms. Their shared sound was then muted for good beside one that it was in step with, and played 40 ms out beside another. | The step was taken off, so nothing moved, but cohorts went by the new timestamps. The sound then took its own picture's cohort. | A step is left out of the comparison if another stream ran on through it, and the new timestamps fit their arrival no better. | `IsMarkedBesideTheSameCameras*` |
| After a dropout of over a second, sound that was out of step played for 4 to 10 frames. | A silent stream loses its cohort, and its return brought no review. | It does. | `IsMarkedAgainAsSoonAs*` |

**What we did not do.** To leave out every step would mute a camera that starts after all the clocks have stepped together. And sound that has since been placed by the new timestamps must be judged by them: `ThatIsPlacedByACamerasNewTimestamps*`.

**Cost.** By the code, a step that puts a clock right by under a frame no longer ends the marking of sound that is shared with that camera. Lip sync within a source has the same rule.
