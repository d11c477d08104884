# Salvos miss their frames (open)

Found by a model that tested uneven networks, and by the one that fixed [two](new-leaders-hints-count-as-late.md) [other](salvos-miss-on-lossy-links.md) causes.
Each such salvo is rescheduled, and its record gives the frame on which it cut. The figures are simulated.

| How it shows | Cause | Test |
|---|---|---|
| Cold takes miss for 1 to 1.5 s after a venue's links grow by 100 ms. | The frame is named from the delays that were last measured. | `drills.KnownIssue.salvo-as-a-link-grows` |
| In 24 s of `slow-room`, one big salvo of 30 fails with seeds 1 and 9, and none with the rest of 1 to 10. With seed 1 the slowest of the others takes 252 ms, against a limit of 220. | With seed 1 it comes 0.2 s after the links grow, before a node's report has shown that. Seed 9 and the 252 ms were not traced. | `drills.KnownIssue.slow-room` |
| With some node stalling for 20 to 200 ms every second, 4 of 50 big salvos failed on one seed, and 16 of 100 on another. | A margin covers only stalls that have become a habit, and two frames at most. | `drills.KnownIssue.salvo-as-a-source-stalls` |

Naming the frame only once the nodes have the media would mend the first, and stalls that begin before that. [It was not built](../time-to-mend.md).
A third cause, [with five replicas](commit-of-five-waits-for-an-election.md), is fixed.

Nodes report every 200 ms, so the leader may learn of a longer link that late. The link's routers see it within a round trip, and could say so at once. That was not built: it would shorten the time, and not end it.
