# A step of sound by one packet's time was not taken off

Found by a model that tested earlier fixes of plain RTP and had written none of them.

**How it showed.** A step of 4 ms in 4 ms packets left the sound 192 samples out for good. Release 0.5.0 took it off.

**Cause.** Such a step makes the packet before it look half as wide. The fix for sound that changes its format dropped the packet, and the step then passed for
a loss.

**Fix.** A packet of the same size as the one before is held instead, until the next confirms the step.

**What failed first.** Holding every such packet made one oversized packet look like a step back. A packet that is one sample too long is still taken for its
sender's rounding, since nothing tells the two apart.

**Tests.** `Step.OfSoundByWholePacketsIsNoChangeOfItsFormat` in `edge_test`.
