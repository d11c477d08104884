# `fabric as-run --takes` did not warn of a gap

Found by a model that tested the log and had written none of it.

**How it showed.** Two of a user's three takes had been lost with every disk, and the command listed one without a word.

**Cause.** It asks with `all=false`, which the API took for the plain question of 0.6.0. That has its gaps only in a header.

**Fix.** Any question that gives `all` gets the `log` lines, as the manual said.

**Test.** `as_run.KeptLog.HasAHorizonOnceNodesThatWereOutOfReachShowThatEveryDiskWasLost`.
