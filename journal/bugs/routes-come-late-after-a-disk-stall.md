# A restarted node gets its routes late after a disk stall (open)

Found by the seeded search, in seeds 2400017025, 2400144290 and 2800029428.

**How it showed.** A node restarted as both followers' disks stalled for about 4 s. Its frames were marked `no_routes_yet` for up to 0.3 s after the stall had ended, which the judge does not excuse.

**Cause.** Not traced. We infer that the election takes that long, in which case it is the judge that asks too much. **No fix was tried.**

**Test.** `drills.KnownIssue.seed-2800029428`.
