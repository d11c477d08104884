# A hand-over could move the sound a second time

Found by a model that tested the inputs and had written none of them. It showed on scripted packets, where the successor takes over as soon as it is ready, and not in two hand-overs of real processes.

**How it showed.** Pictures had moved to another phase, and the sound with them. After a hand-over, lip sync was out for good. So it was after a step of a locked sender that only the picture had measured.

**Cause.** The successor took the streams' places, but not which moves those had in them. So it made the first again at its next review, and undid the second.

**Fix.** A hand-over carries both.

**Tests.** `HandOver.KeepsLipSyncAfterPicturesHaveMovedToAnotherPhase`, `HandOver.KeepsALockedStepThatOnlyThePictureMeasured`.
