# A step of the host's date restarted plain RTP inputs

Found by a model that tested hosts with dates of their own, and had written none of it.

**How it showed.** A step of a second either way silenced 4 to 6 frames of a foreign stream, which was then placed afresh.

**Cause.** The kernel stamps packets by the date. Those that were waiting in the socket were turned into true time by the offset from after the step. The links' stamps were read in the same way.

**Fix.** A stamp is also read by the offset from before the step. That reading is used if it lies before the step was noticed, and the other is earlier still or has not yet come.
A step that is smaller than a packet's wait can so make it seem later, by less than that wait.

**Tests.** `StampClock.*`.
