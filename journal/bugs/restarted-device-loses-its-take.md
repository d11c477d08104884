# A device that restarted just before the cut lost its take

Found by a model that tested the fixes and had written none of them.

**How it showed.** The device was handed a take, restarted and registered again before the frame. It never cut, the route read `relayed`, and no alarm rose.

**Cause.** A take was done with once the device had accepted it.

**Fix.** If a receiver unregisters before the frame, its take waits again. It is handed over when the receiver is back, or fails with an alarm.

**Cost.** A device that unregisters, stays away and cuts all the same is shown as failed.

**Test.** `Orders.WaitAgainIfTheirReceiverLeavesBeforeTheCut`.
