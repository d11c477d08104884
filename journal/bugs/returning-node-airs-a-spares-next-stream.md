# A returning node airs a spare's next stream

Found by a model that tested the clients and had written none of them.

**How it shows.** A cut-off node fired a cancelled take of another node's spare. On its return, over control links of 150 to 250 ms, it played 2 to 5 frames of the stream that a controller then gave that spare.

**Cause.** The loan ends when the node confirms the withdrawal, which is before its put-back. From then on, the timeline does not say what the node plays.

**Why 0.6.0 left it open.** The state would have to keep the withdrawn flows until the put-back has cut. It was found too late for that to be tested. No fix was tried.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `SpareStreams.ANodeThatFiredACancelledTake*`.
