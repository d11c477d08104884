# Data that two cameras shared was muted beside one

Found by a model that tested the fixes and had written none of them.

**How it showed.** Two foreign cameras 3 ms apart played on the same frames, with one data stream. It was marked beside the second for good. The fix that marks what is out of step made this.

**Cause.** Data is in step within half a frame, so it was in step with two ranks, and could state only one.

**Fix.** Data states no cohort while nothing on the node is out of step with it. See `SharedData.PlaysWithEachCamera*` and `IsMarkedBesideACameraOnAnotherFrame` in `edge_test`.

**Still open.** With a third stream that is out of step with the data, it needs a rank again, and the mute is back. Never marking data would play another frame's data unmarked, which is worse.
A second rank, for the frame alone, has no room in the stamp. `SharedData.KnownIssue*` is expected to fail.

**Weighed later, and not built.** Cameras could share a rank while no sound is in step with either. That would pass the test, but help no camera that has sound. Data could state a set of ranks, but that needs 16 more
bits in the stamp, or a mask in its payload that playout must read and clear.
