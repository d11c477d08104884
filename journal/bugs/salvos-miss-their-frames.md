# Salvos miss their frames (open)

Found by a model that tested uneven networks, and by the one that fixed [two](new-leaders-hints-count-as-late.md) [other](salvos-miss-on-lossy-links.md) causes.
Each such salvo is rescheduled, and its record gives the frame on which it cut. The figures are simulated.

| How it shows | Cause | Test |
|---|---|---|
| Cold takes miss for 1 to 1.5 s after a venue's links grow by 100 ms. | The frame is named from the delays that were last measured. | `drills.KnownIssue.salvo-as-a-link-grows` |
| With some node stalling for 20 to 200 ms every second, 4 of 50 big salvos failed on one seed, and 16 of 100 on another. | A margin covers only stalls that have become a habit, and two frames at most. | `drills.KnownIssue.salvo-as-a-source-stalls` |

Naming the frame only once the nodes have the media would mend the first, and stalls that begin before that. [It was not built](../time-to-mend.md).
A third cause, [with five replicas](commit-of-five-waits-for-an-election.md), is fixed.
