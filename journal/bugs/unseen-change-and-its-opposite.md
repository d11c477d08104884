# An unseen change of one way, and its opposite in the other, passed for no change

Known from the project's own records. A model that tested real processes, and had written none of the clocks, found the cases of a lost file and of a later step. Part of it is **open**.

**How it showed.** Sound played out of step by the size of the change, as `proven`, for good.

| When | Cause | Fix | Test, after `Symmetry.` |
|---|---|---|---|
| One end was restarting, or had lost its file. | It took the unseen growth to be in the way that then fell. The other end knew better, and was not heeded. | Each Sync already tells of a path as short as the shorter way. If that is shorter than this end has known, the round trip counts from it. | `AChangeWhileOneEndRestarts`, `AnEndThatLosesItsFile` |
| In long, heavy jitter. | A line that might be 16 us out was not used, even for a change of 1 ms. | It is used for a change in one way of eight times its error. | `AChangeInHeavyJitter` |
| A clock stepped by half of what one way had gained. | Any step on a lopsided link was noted as a queue that might have moved, and the next change believed that. | Only a step that would move the whole queue is noted, and only a fall in one way bears it out. | `AStepOnALopsidedLink` |

**Cost.** An end that missed the change still has a wrong account. If both changes are later undone, it stays muted until `fabric measure`.

**Open.** If both ends restart, neither has the oscillators' line from before (`KnownIssueAChangeWhileBothEndsRestart`). It could be kept on disk, but it ages, and so would need a write every few seconds. That was not tried.
A change just as a clock steps [has a twin](../unmeasurable.md#two-histories). So does a small one in jitter that lasts until wander could explain it.
