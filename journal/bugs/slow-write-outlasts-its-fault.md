# The judge called a take lost that waited for a slow write

Found by the seeded search.

**How it showed.** In seed 600017372 both followers' disks took 4.1 s for each write, from 0.9 s to 5.0 s. A take for 6.2 s never cut, and was on
record as `replaced` by one for 8.3 s. The judge reported `lost_change`.

**Cause.** The judge was wrong, and every answer was true. One follower restarted at 4.6 s, and its first write ended at 8.7 s. Until then nothing
could be committed, so neither take reached its node before its frame. Both requests were answered 504, and the later take then cut first. The judge
allows that only within 2 s of a fault, and took the fault to have ended at 5.0 s.

Seed 1100094206 is the same for a put-back: the followers restarted at 4.8 s, their first write ended at 9.2 s, and the put-back cut at 9.4 s.

**Fix.** For these two checks, a slow disk counts until its last slow write can have ended.

**Tests.** `judge.Takes.ATakeMayBeReplacedWhileASlowDisksLastWriteLasts`, `judge.Excuses.APutBackMayWait*`, and the drills of both seeds.
