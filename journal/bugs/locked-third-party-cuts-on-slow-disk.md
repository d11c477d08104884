# A third party cut though a lock had cancelled its take

Found by a model that tested the clients and had written none of them.

**How it showed.** Disk writes took 0.7 s. A lock 2.1 s ahead was answered `cancelled`, and the device cut with no alarm.

**Cause.** The lock was judged by when it was asked for, and the take was handed over while the lock was still being written.

**Fix.** The leader hands over no take that a cancel or lock in its log may yet stop. A lock that reaches the log under a second ahead does not stop it, and says so.

**Cost.** A lock that takes over a second to commit holds up every scheduled third-party take that it could concern.

**Test.** `nmos_registry.EndToEnd.SlowDisks`.
