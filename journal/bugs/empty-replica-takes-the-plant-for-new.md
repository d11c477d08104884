# A replica with an empty disk took the plant for new, and the as-run log hid an outage

Found by the seeded search (881200000281). 0.8.0 has it too.

**How it showed.** Every replica of a new plant lost power in its first second, and then so did a node. One replica came back with an empty disk. The log of all three began at
their return, with no `horizon`, so it claimed all that the plant had played. It lacked the outage of that node's two outputs.

**Cause.** The plant's birth was inferred from two absences: no salvo on record, and no log on this replica's disk. Both hold for any empty replica that joins a plant where
nobody has yet made a take. It then gave its `born` to the others. The same inference let a replica claim the birth again at each later watch, as after a loss of quorum, and let
a replaced replica of a long-running plant answer with an empty, "whole" log until it had copied the others'.

**Wrong guess.** That a node's word or a silence had been lost in `Outages`, or that `resume_watch` had bridged the power cut. Prints showed that no watch was resumed. The lines
were rightly absent, and only the `horizon` was wrong.

**Fix.** A replica notes a fact: it applied the log's first entry while it was serving, so that entry was news and no history. Only its next watch can then be from the birth.
The rule about an empty log, from [the earlier fix](as-run-claims-a-second-birth.md), is deleted. A replica that misses the moment says `horizon` until it has copied `born`. Nothing stored has changed.

| Option | Against |
|---|---|
| A replica that has run before and has no `born` withdraws everyone's | The empty one is still wrong until it hears that, and one restart in the first 3 s costs a whole log its claim. |
| Only the leader that wrote the first entry claims | The others' watches may begin sooner than its own, and the log would have a `horizon` for good. |

**What is left.** A `born` that an earlier release stored stands.

**Tests.** `drills.seed-881200000281`, `KeptLog.AReplicaThatJoinsWithAnEmptyDiskDoesNotTakeThePlantForNew` and `NewPlantsLog.HasAHorizonIfTheQuorumIsLostBeforeItsFirstWatchSettles`.
