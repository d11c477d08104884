# A forced recovery undid two kinds of scheduled take

Both were found by a model that tested the core and had written none of it. Each needs a node that has seen a change which the recovered log lacks.

| How it showed | Cause | Fix |
|---|---|---|
| An output whose cue had cut in the 200 ms before the recovery was switched back. | The node's last report was adopted, and every take that was due by now was dropped. | Only those that were due by the time of the report are dropped. The same goes for a node that is adopted on its return. |
| A saved salvo's take that a lock held back was cancelled, for a false reason. | The recovery works on a copy of the state, which had applied no entry and so went by the oldest rules. | It goes by the present rules. Its result is a snapshot, so no stored log changes. |

**Cost.** A field in `AdoptEntry`.

**Tests.** `ForcedRecovery.KeepsTakesThatHaveCutSinceTheirNodesLastReport` and `KeepsASavedSalvosTakeThatALockHoldsBack`. Both failed without the fixes.
