# A small step back of data's timestamps played data on the wrong frame

Seen by a model that tested the clients and connectors and had written none of them.

**How it showed.** Data stepped by -15 ms at 25 frames/s. One frame held two frames' packets, and the next held the following one's, unmarked.

**Cause.** Such a packet was filed with the frame before, as a second field would be, and so was never seen to jump.

**Fix.** A packet that reopens an ended frame is a step if it comes as late as the next frame's would.

**Test.** `edge.Step.OfDataPlaysNothingInAnotherFrame` tries every millisecond up to 90, both ways.
