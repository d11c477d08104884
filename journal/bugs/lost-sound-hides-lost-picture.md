# The as-run log left out a lost picture while the sound was lost too

Found by a model that tested the as-run log, upgrades and starts, and had written none of them. The log is new in 0.7.0.

**How it showed.** Sound was lost for 9 s, and the picture for 2 s within that. The log had one run, of the sound. With the picture lost first, it would have called it black for the whole time.

**Cause.** A node's run of marked frames kept the level of its first frame, and only a take or 0.4 s of clean frames ended it.

**Fix.** The loss of an earlier level begins a new run. Once a run's level has played for 0.4 s, the frames since then are split off as the later level's. Splitting at every change
would be simpler, but losses that fall on picture and sound by turns would then report a run for each frame.

**Test.** `KeptLog.HasTheStartAndEndOfALostPictureWithinLostSound`.
