# `both` does not return after healing (open)

Found by the seeded search, once drills ended by healing every fault.

**How it shows.** In about one seed in a thousand, a route with two clocks plays, but its `protection` is still `single`.

**Cause.** Not traced, and no fix was tried. In some, such as 905000002838, the check may be wrong: the output began on a route with one clock, and one plane may never have been able to prove two.

**Test.** `drills.KnownIssue.seed-905000000747`.
