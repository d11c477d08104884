# A forced recovery switches back a node that it did not hear

Found by a model that read the manual's limits, and shown by another.

**How it showed.** A node played a take that the surviving replica had missed, and was cut off during the recovery. On its return it cut to the older route.

**Cause.** What nodes play was adopted only as the epoch began.

**Fix.** The new epoch's first snapshot lists the nodes that were not heard, with the era and revisions of the log that was recovered. No replica
sends routes to such a node while it may be ahead of that log. The leader waits for its report and its settings, and stores an `AdoptEntry` with whatever
the log does not explain. Takes and settings made since the recovery stay, and so does the put-back of a cancelled take. A restore clears the list.

**Cost.** A new kind of entry, and a new field in snapshots. The node gets its routes one report and one commit later. What it plays is not checked
against capacity, so a link can be overbooked if the room was given away meanwhile. To refuse it would be to switch the output back.

**Tests.** `RecoveryWithoutANode` in `editions_test`. Its first case was the expected failure.
