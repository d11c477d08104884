# Nine of 100,000 fresh seeds fail

Found by the seeded search, from seed 1,100,000,000. All are open, and no fix has been tried. The causes are read from the scenarios, and not traced.
All but 1100075363 and perhaps 1100095578 fail in the same way on the code from before the second pass of fixes.

| Test, `drills.KnownIssue.seed-` | How it shows |
|---|---|
| 1100055490 | A take cut behind one that kept missing, so it was not recorded. Its node and the registry lost power, and a later lock called it cancelled. |
| 1100041695 | A restarted node was late to get its routes. That was [the judge's mistake](election-waits-for-a-slow-disk.md). |
| 1100053864 | Frames were lost beside a long link. That is [fixed](old-backfill-passes-for-a-new-join.md). |
| 1100062678 | A named frame is refused as too soon, where the judge finds no cause. |
| 1100075363 | A route did not show both planes long after a fault. That is [fixed](one-stall-taken-for-a-longer-path.md). |
| 1100086481 | A route did not show both planes long after a fault. That is [fixed](restarted-end-keeps-a-passing-round-trip.md). |
| 1100094206 | After slow commits, a put-back comes over 3 s late. |
| 1100094835 | A route showed both planes, and lost a frame with one. That is [fixed](plane-with-nothing-in-hand-shown-as-both.md). |
| 1100095578 | The same as 1100041695. |
