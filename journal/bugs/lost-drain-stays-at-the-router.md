# A router stayed drained, unseen, after old disks had lost its drain

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Status showed no drain and `undrain` succeeded, but the router carried nothing. When the other plane went, outputs were black.

**Cause.** A router obeys the highest revision of the drains, so as to ignore a replica that lags. Old disks give lower ones.

**Fix.** The replicas rank their word by [sitting](../gone-back.md) first. "Not drained" has the present sitting. "Drained" has that of the last drain that was judged.

**Not chosen.** To obey a lower revision after a few seconds would also bring back a drain that had ended, and that router may be the only way.

**Cost.** One field in the snapshot. A router that restarts has nothing to compare with, and obeys the drain that status shows.

**Test.** `UpkeepOnOldDisks` in `editions_test`.
