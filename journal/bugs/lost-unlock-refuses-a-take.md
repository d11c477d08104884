# After a recovery that lost an unlock, a take is refused as locked

Found by the seeded search, as seed 914000024138.

**How it showed.** An unlock was acknowledged while one replica was down. The other two lost their disks, and that one was recovered while the output's node was cut off. A salvo's route there was rejected as `locked`.

**Cause.** The log that is left has the lock, and only the node knows of the unlock. The drill passes if the node is back before the salvo. A salvo with no other route gets 504.

**Fix.** Until that node is adopted, a lock from before the recovery is not given as the cause. The route is refused for want of its node, which is sure.

**Test.** `drills.lost-unlock`.
