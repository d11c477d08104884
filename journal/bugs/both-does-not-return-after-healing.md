# `both` does not return after healing (open)

Found by the seeded search, in about one seed in a thousand, once drills ended by healing every fault. A route with two clocks plays, but its `protection` is still `single`. A model traced two causes.

| Seed | Cause | Why it stays |
|---|---|---|
| 905000000747 | A reroute in 48 us of jitter was measured at one end as 4.4 us longer one way, and 10 us too long in all. That counts as 15 us of asymmetry for good, so blue alone could not prove the clocks. `single` is true. | The other end measured it rightly. But to take the more hopeful of two measurements could hide a real asymmetry. |
| 905000002838 | No fault has a part in it. The route is `single` from its take, across links of unstated delay, and `both` if its link offset is 1 ms longer. With red cut it played for 53 s with no frame marked. | We infer that blue lacks the time in hand that a plane must have if it is slower than the file says. Less [was shown as `both`, and lost frames](plane-with-nothing-in-hand-shown-as-both.md). |

**Tests.** `drills.KnownIssue.seed-905000000747`. `drills.seed-905000002838` failed on each of 40 seeds, and now on none.
