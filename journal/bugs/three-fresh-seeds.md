# Three of 20,000 fresh seeds failed, and one cause is open

Found by the seeded search, from seed 600,000,000.

| Seed | How it showed | Cause |
|---|---|---|
| 600017372 | a scheduled take was called lost | [the judge's mistake](slow-write-outlasts-its-fault.md), now mended |
| 600009684 | frames were lost after a router and a link of the other plane failed together | [a take that was warm on one plane](take-is-warm-on-one-plane.md), now fixed |
| 600019661 | a route showed `single` 20 s after its faults | open, and no fix was tried |

The last passes since its timing moved, and 610047317 stands for it: there noise makes blue's word late three times in 0.4 s, so `single` is shown for 3 s with no fault.

**Tests.** `drills.KnownIssue.seed-610047317`.
