# A node kept a lopsided parent, and a dispute that was over

Found by a model that tested the clocks on real processes and had written none of them.

| How it showed | Cause | Fix |
|---|---|---|
| Two parents disagreed for 12 s, and the root moved meanwhile. They agreed again, but the sound stayed muted. | A parent that was over one hop further from the root was taken for an echo, and could clear nothing. | A node goes by detours alone, since its own echo has one more. |
| Where the planes meet only at nodes, 36 us in one way of red muted all two-clock sound, and 100 us muted none. | Time that had passed a node was charged 20 us, more than two clocks may sum to. | It is charged 4 us. |

Nothing in the logs said why either was muted. Each clock now logs its parent, its disputes and its links' changes.

**Left.** A router still goes by hops, since nothing else shows it an echo. We did not try to show a dispute that lasts there.

**Tests.** `Parents.*` and `ClockLog.*`.
