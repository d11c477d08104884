# Making the whole check steady

`.ci/run` failed by chance on 0.7.0 itself. The `nmos_node` suites alone failed in three runs of six, on an idle machine. A model that had written none of them traced it.

| Cause | Change |
|---|---|
| `nmos_node.Backups` padded a time with zeros and compared text, so it failed if the cut fell on 3 frames of each 25. | No padding. The comparison is still exact. |
| A stall of the host had a take rejected, or IS-05 answer 500. | [The product is fixed](bugs/passing-causes-get-500.md). |
| Seventeen plants at once use up to 26 cores, and stall each other. | Every test that starts a plant reserves three CPUs. |
| Set-up takes were not checked, so a rejection showed a minute later, as something else. | They are asserted. |
| A failed test's logs were deleted with its folder. | The end of the plant's logs is printed. Each stage also gives the CPU time that the host kept from the machine. |
| A disk filled during a run. | `.ci/run` checks for room first. Debug sections are compressed, and archives hold no second copy of each object. |

"Too many queries are waiting" was seen once in 80 runs. By reading, it is the rule that refuses a query which has waited 1 s for its low-priority thread, since its answer could be out of date. That rule stays.

Keeping the NMOS nodes' plants in memory was tried and taken back. A second reader found it less strict, and no failure had been traced to a disk.

A release build compiles six files as one unit. A new test file moves the boundaries, and can uncover a missing `#include` in another. Two such were mended.

## A plant that needs more than its three CPUs

`cli.Limits.Exports` failed once under ASan, in a run of 44 tests at once instead of 17. Every process of its plant logged that it was short of CPU, and the lead moved about once a second, so its salvo of 21,000 routes was not accepted in 60 s.
It now runs alone. Its workload, limits and assertions are the same.
