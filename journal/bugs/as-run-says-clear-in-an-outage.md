# The as-run log said `clear` during an outage

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** A node's links were down for 0.3 s, up for 0.3 s and down for 1.5 s. Every replica said `clear` for the 40 black frames of the second loss.

**Cause.** The node joins losses within 0.4 s into one run. The replica took a run to be over once it had not heard of it for 0.6 s, by its own clock, and it could not hear the node.

**Fix.** The node says `cleared` of a run once the frames that it has written show that the run cannot grow. Only that writes `clear`, and the replica keeps no runs in memory.
The node's clock would not do, since a stalled node can report before it writes the frame that shows the stall.
The node also names the run's sources, which an edition may remove before the run is over.

**Cost.** A run is reported once more, and carries its sources' names.

**Test.** `KeptLog.IsNotClearWhileARunGoesOnUnreported`.
