# A device that restarted without unregistering lost its take with no alarm

Suspected by a model that read the code, and shown by another in a unit test.

**How it showed.** A device was handed a take, and before the frame registered again over its old resources, playing nothing. The take was not
handed over again, and no alarm rose. Nor did one rise for a restart that lasted past the frame, which is the likelier case, since a take is handed over only 1 s ahead.

**Cause.** Only the removal of a receiver recalled its take, and nobody looked at what the device said afterwards. The leader also remembered
that it had handed the take over, so a recalled one was not sent again if another waited behind it. A model that tested the connectors found that too.

**Fix.** A node that is registered again recalls its receivers' takes, as one that leaves does. Until a device has said that it plays its last take, any
other word from it, a new registration of its node or its leaving raises an alarm, from 2 s after the cut. Only orders made since this change are watched,
so stored logs replay as before.

**Cost.** A device that never reports what it plays gets that alarm when it next registers or leaves.

**What failed first.** A model that tested this fix found that a device's ordinary update of its node got a second PATCH, or failed a take that then cut. The leader now asks
the device what it holds and plays before it repeats a take. The first fix also missed a restart during the call, so an answer counts only if no recall has come since
the call began, and it took a stream with no `sender_id` for a disconnection. Another such model found that a device which came back on an earlier take of the same sender
passed for having cut, and kept its old SDP. Its active activation must now state the take's time, or a later one. A device that states neither is sent the take again.

**What was weighed.** Recalling the take at any update of the receiver would call the device twice for most takes in a quick sequence, since the
report of one cut comes after the next is handed over. Failing the route would put a guess on record.

**Tests.** `Orders.WaitAgainIfTheirDeviceRestartsWithoutLeaving`, `Orders.Raise*`, `Orders.WaitAgainIfTheirDeviceLeavesWhileItAnswers`, `Calls.RepeatARecalledTake*`, and `Waiting.test_a_take_is_handed_over_again_*` in `takes_end_to_end.py`.
