# A noisy plane with a narrow bound showed `both`

Found by the project's tests, once clock links were crossed at every beat.

**How it showed.** A plane with 200 us of jitter counted as protection for two-clock audio, though alone it would mute.

**Cause.** The verdict asked only how narrow that plane's clock bound was. More exchanges made it narrow enough. But such a link could still hide a step, so it confirms no sound.

**Fix.** A link that could hide a step of one sample counts by that step, and not by its bound.

**Test.** `LonePlane.APlaneThatCouldNotProveTwoClocksIsNoProtection`.
