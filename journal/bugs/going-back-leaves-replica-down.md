# Going back straight after replacing a replica left it down

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The old file was applied again at once. The returning replica found its folder locked and ended, which left two voters.

**Cause.** `up` started it while its forerunner of the same name still ran.

**Fix.** An added process waits for its forerunner, which then has 5 s to go. Otherwise a removed replica is no longer killed, since its vote may be
needed.

**Cost.** It starts up to 5 s later.

**Test.** `Supervising` in `tests/app/launch/several_hosts.py`.
