# A hand-over kept a small step of sound for good

Found by a model that tested foreign inputs on real processes, and had written none of them.

**How it showed.** Under RTCP, the sound's timestamps stepped by 1.5 ms, and the node handed over before the next reports. It played 72 samples out from then on, unmarked.

**Cause.** [The fix for playlists](playlist-loses-lip-sync.md) believes such a jump until the next reports judge it. The successor was not told that one was waiting.

**Fix.** A hand-over carries the waiting jumps. It also says when the last report came, so that an old report cannot pass for the next.

**Test.** `HandOver.LeavesASmallStepToBeJudgedByTheNextReports`.
