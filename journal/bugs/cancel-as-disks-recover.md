# A cancel just after slow disks had recovered was too late, 0.7 s ahead

Found by a model that tested the core and had written none of the code.

**How it showed.** After five commits of 0.9 s, a cancel or lock that was the third quick commit took 10 ms, and the take cut 0.7 s later all the
same.

**Cause.** A take that was judged too near is looked at again, but only while the latest commit beat the median. The cancel's own commit could bring
the median down.

**Fix.** It is always looked at again, for every destination that would have to be stopped.

**Tests.** `registry.SlowDisksOnce.ACancelStopsSuchATakeHoweverManyQuickCommitsCameBefore`.
