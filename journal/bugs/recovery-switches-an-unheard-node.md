# A forced recovery switches back a node that it did not hear

Found by a model that read the manual's limits, and shown by another.

**How it showed.** A node played a take that the surviving replica had missed, and was cut off during the recovery. On its return it cut to the older route.

**Cause.** What nodes play was adopted only as the epoch began.

**Fix.** The new epoch's first snapshot lists the nodes that were not heard, with the era and revisions of the log that was recovered. No replica
sends routes to such a node while it may be ahead of that log. The leader waits for its report and its settings, and stores an `AdoptEntry` with whatever
the log does not explain. Takes and settings made since the recovery stay, and so does the put-back of a cancelled take.

**Cost.** A new kind of entry, and a new field in snapshots. The node gets its routes one report and one commit later. What it plays is not checked
against capacity, so a link can be overbooked if the room was given away meanwhile. To refuse it would be to switch the output back.

**Tests.** `RecoveryWithoutANode` in `editions_test`. Its first case was the expected failure.

## Ways round that fix

Models that tested it, and had written none of it, found all but the last two. Those came from reading the code for more.

| The node was switched back if | Cause | Fix |
|---|---|---|
| a take of the same source was scheduled for later | Any take explained what it played. | Only one that has cut or is due does, and none that is closing. |
| such a take was cancelled meanwhile | It might have cut, and so was to be put back. | Not before it is due. |
| a cancelled take of its sound had cut | The whole destination was left to the put-back. | Only that take's levels are, and the adoption keeps the withdrawal. |
| the replicas had come back from old disks | They had given its revision out again, so it did not seem to be ahead. | The new epoch keeps the [sittings](../gone-back.md). |
| a restore, and not a recovery, had "left" its locked output | The restore cleared the whole list. | The list keeps the destinations that are locked or left. |
| (for a setting) a lost restore had removed it | Only the keys that the node held were compared. | Those of both are. |
| the log ended with a cancel or a put-back | Either was taken to be still open. | The node's report says whether it is. |
| it had followed a lost epoch back to the log's base route | The log's old take was ignored, and then cut again. | For such a node every take that is due counts as cut. |

**Wrong guess.** A lost take back to an earlier source of the same log was suspected first. That case was already right.

**Limit.** A level on which a cancelled take has cut is put back to the recovered route. Its node does not report what played there before.
After a restore of settings, a route to a spare input is not adopted, since the spare may have another stream by then.

**Tests.** Ten more cases of `RecoveryWithoutANode`. All but the wrong guess failed without the fixes.
