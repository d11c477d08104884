# After a forced recovery the as-run log listed a take twice

Found by a model that tested the log and had written none of it.

**How it showed.** Every replica had one take as both `cut` and `unconfirmed`.

**Cause.** The recovered log ended it again. A take that played is filed under its frame's time, and any other under its salvo's, and link offsets set those apart.

**Fix.** A question leaves out a take that did not play if the file has it as played within 2 s, in the period or not, or if the same answer has a better end of it.
Filing times stay as they were, since a replay would otherwise enter old takes again. Two ends with one time now rank alike on every replica.

**Cost.** A question reads the five seconds around a take that did not play once more.

**Test.** `as_run.RecoveredLog.ListsATakeOnceAsItPlayed`, and `logged_twice` in the drills.
