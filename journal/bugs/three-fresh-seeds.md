# Open: three of 20,000 fresh seeds fail

Found by the seeded search, from seed 600,000,000.

**How it showed.** In 600017372 both followers' disks stall for 4 s. A scheduled take is acknowledged, never cuts, and is on record as `replaced`: the
words of [the report that never came again](changes-lost-on-a-stalled-host.md). In 600009684 six frames are lost after a router and a link of the
other plane fail together. In 600019661 a route shows `single` 20 s after its faults.

**Cause.** None is traced. In the first, a later cue for that destination falls due while the disks are still slow, so `replaced` may be true and the
judge too strict. The third is probably [word that noise holds back](tight-long-link-holds-word-back.md).

**Fix.** None was tried.

**Tests.** `drills.KnownIssue.seed-600017372`, `seed-600009684` and `seed-600019661`.
