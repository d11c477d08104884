# Open: two of 20,000 fresh seeds fail

Found by the seeded search, from seed 600,000,000. A third, 600017372, was [the judge's mistake](slow-write-outlasts-its-fault.md).

**How it showed.** In 600009684 six frames are lost after a router and a link of the other plane fail together. In 600019661 a route shows `single` 20 s
after its faults.

**Cause.** The first is not traced. The second passes since its timing moved, and 610047317 stands for it: there noise makes blue's word late three times in 0.4 s, so `single` is shown for 3 s with no fault.

**Fix.** None was tried.

**Tests.** `drills.KnownIssue.seed-600009684` and `seed-610047317`.
