# One late page stopped a replica from filling its gaps

Found by the seeded search, once it drew hung disks.

**How it showed.** A replica restarted while the others' disks hung, and then kept a gap that they did not have.

**Cause.** After a page, a replica rests for as long as that took to come. This one answered the process before, so it seemed to have taken since the clock began.

**Fix.** The rest is 5 s at most.

**Test.** `drills.seed-901000000224`.
