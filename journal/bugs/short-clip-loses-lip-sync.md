# A short clip, or a wobble after a step, left sound out of step for good

Found by a model that tested foreign inputs on real processes, and had written none of them.

**How it showed.** After a clip of 0.6 s in an ffmpeg playlist, the sound played 30 to 96 samples out, unmarked, though timestamps and reports were exact. So did a believed step of 1.5 ms, if a wobble came before the next reports.

**Cause.** Any small jump within a second of another was a wobble. Reports were [not allowed to judge those](wobbling-sound-plays-out-of-step.md), so they judged nothing, and the error became their usual misfit.

**Fix.** The judgement is put off until a second after the last wobble, and is never skipped. A small jump that does not just undo the last is [in doubt](believed-step-plays-out-of-step.md) until then.
A believed jump that a wobble has taken off no longer counts as believed. That judgement also ends the mute of [sound that was noisy](noisy-sound-plays-out-of-step.md).

**Tests.** `Playlist.KeepsLipSyncThroughAClipOfUnderASecond` and `Playlist.IsToldFromASmallStepThoughAWobbleFollows`.
