# A slow sender still flashed black on a busy host

Found by a model that reran an earlier tester's script under load. **Open.**

**How it showed.** ffmpeg ran 0.2% slow, and was stopped for 70 ms every 3 s. Of 3,000 frames, 13 were black. None was with only the stops, or in six runs with only the drift.

**Cause.** The slips themselves show no black. But a source is moved only once it is half a buffer late, and then by one frame, so a slow one stays near that edge.

**Not tried.** Moving it sooner would take a jittery path for drift, and each move marks a frame of sound.

**Test.** `Drift.KnownIssue`.
