# A node "may be stopped" while its IS-05 sender was on air

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** `drain` passed the node, though `apply` refuses to remove that source.

**Cause.** A drain looked only at destinations' routes.

**Fix.** Both use one check, which also counts a sender whose switching off is only scheduled.

**Cost.** None.

**Test.** `NodeSettings.ANodeIsNotDrainedWhileItsSenderIsOnAir` in `editions_test`.
