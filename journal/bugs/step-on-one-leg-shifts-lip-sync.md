# A step of timestamps on one leg alone shifted lip sync

Found with scripted senders by a model that was trying to fix [another fault of legs](returned-first-leg-stays-on-trial.md).

**How it showed.** Two devices sent one programme, one on each leg. The timestamps of one stepped by 10 ms, or did so 0.6 s before the other's. Sound then played 10 ms out, unmarked, for good.
Of 1,440 runs with steps of 3 ms to 5 s, 444 had over five wrong frames. With interlaced pictures 464 had, and with a locked input 330.

| Cause | Fix |
|---|---|
| Once one leg's step was bridged, the other took the new timeline too, as a slow or dead leg must. Its content was then filed out by the step. | A leg that runs evenly past that place keeps its own timeline, until it makes the same step. A hand-over carries that. |
| A leg whose pictures were stamped under half a frame off passed for another phase of capture when it took over, so the sound was moved. | If the other leg brought the same pictures on the grid, it is a step. |
| While the legs disagreed, the phase followed either, and the sound only the first. | The phase follows the leg that is believed. |

Those counts are now 0, 6 and 2. In 12,000 runs where both legs step together, with loss, jitter and outages, none has more wrong frames than before.

**What failed first.** A leg that was out during a step and its undoing, or had lost a picture's beginning, passed for one that had not stepped. Any break in the last second now leaves the old rule in force.

**Cost.** On a locked input, some steps forward that reach the legs at different times now misalign a frame, where they did not. Runs with any wrong frame fell from 421 to 157.

**Tests.** `Legs.AStepOfOneAlone*`, `Legs.ASmallStepForwardOfOneThatIsLocked*` and `HandOver.KeepsALegThatDidNotStep*` in `edge_test`.

**Still open.** Each of these has a `Legs.KnownIssue` test, which is expected to fail.

- A locked sound's step forward is believed at once, and its picture's after three frames, so a frame or two can be out.
- A leg that was just out is taken to have stepped too.

A first leg on trial that took over with its pictures 10 to 30 ms off was a third, until [a later fix](second-step-on-two-legs.md).

[Merging legs](../merged-legs.md) has since fixed what is open here, or shown that it cannot be measured.
