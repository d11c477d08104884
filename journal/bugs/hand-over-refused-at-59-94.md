# A node with an RTP audio output at 59.94 frames/s could not hand over

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The successor took none of eight offers.

**Cause.** Such a frame is not a whole number of packets, so their boundaries depend on the frame that an output began with. The successor never came to the old
process's next packet.

**Fix.** While it rehearses, it drops the few samples that bring it onto the old boundaries.

**Tests.** `HandOver.CutsSoundIntoTheSamePacketsWhicheverFrameItBeganWith` in `edge_test`.
