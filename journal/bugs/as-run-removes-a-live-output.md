# A replica that was away logged `removed` of a live output

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** A replica was cut off while `apply` replaced an output. On its return it logged `removed`, after the new output's `started`, and with a source that had since been replaced.

**Cause.** It wrote the line when it took up the edition, by its own clock and from the last report that it had heard.

**Fix.** The line is written as the entry is applied, from the entry's time and the destination's timeline. Entries of 0.7.0 give none, since their lines are on file under other times. That line now stands only [for want of the node's own word](../as-run-accounts.md#removals).

**Test.** `ReplacedDestination.AReplicaThatWasCutOffMeanwhileLogsTheSameRemoval`.
