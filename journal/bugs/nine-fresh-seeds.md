# Nine of 100,000 fresh seeds fail

Found by the seeded search, from seed 1,100,000,000. All are open, and no fix has been tried. The causes are read from the scenarios, and not traced.
All but 1100075363 and perhaps 1100095578 fail in the same way on the code from before the second pass of fixes.

| Test, `drills.KnownIssue.seed-` | How it shows |
|---|---|
| 1100055490 | A take cut behind one that kept missing, so it was not recorded. Its node and the registry lost power, and a later lock called it cancelled. |
| 1100041695 | A frame is lost under faults that should cost none. |
| 1100053864 | Frames are lost beside a long link. |
| 1100062678 | A named frame is refused as too soon, where the judge finds no cause. |
| 1100075363 | A route does not show both planes long after a fault. |
| 1100086481 | A route did not show both planes long after a fault. That is [fixed](restarted-end-keeps-a-passing-round-trip.md). |
| 1100094206 | After slow commits, a put-back comes over 3 s late. |
| 1100094835 | A route shows both planes, and loses a frame with one. |
| 1100095578 | After slow commits, a node is without routes for ten frames. |

Start with the first, which is a false answer, and then 1100094835.
