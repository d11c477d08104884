# One lock ended every replica, and again at every start

Found on real processes by a model that tested locks, and had written none of the code.

**How it showed.** A saved salvo named a destination that `apply` then removed, and a third-party receiver took the name. The salvo was scheduled, and the receiver locked.
Each replica aborted as it applied the lock. The lock was in the log, so neither a restart, `recover` nor `restore` helped.

**Cause.** A lock lets a saved salvo's take pass if it names what plays. It assumed that no saved salvo has a third party, and read a timeline that does not exist.

**Fix.** A third party's take never passes a lock. Only entries that used to abort apply differently, so such a log now opens whole.

**Rejected.** Catching the failure and skipping the entry. The state is half changed by then, and a later fix would replay the log to something else.

**Test.** `registry.Stories` applies 600,000 random well-formed entries, with editions, other plant files, recoveries, restores and adoptions. After each, it checks that the
records and the timelines agree, which is what the other assertions rest on. The older test drew entries so carelessly that few got past the first check.
