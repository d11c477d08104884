# A third party's refusal did not stop a salvo that requires all

Found by a model that read the manual's limits, and shown by another.

**How it showed.** The device refused its take a second ahead. That route was `failed`, with an alarm, and the salvo's other routes cut.

**Cause.** The entry that recorded a refusal touched only its own route.

**Fix.** If there is time, that same entry withdraws the plant's own takes and marks those of other devices. The leader then cancels each on its device, reads
what it plays, and only then records the outcome, so a new leader can carry on.

**What was set aside.** Asking devices earlier: each holds one pending activation, so that would block the takes before it. An ordinary cancel: it does nothing
within 2 s of a third party's take.

**Cost.** An amendment and an order have one more field each. A saved salvo requires all by default, so one refusing device now stops it.

**What the first fix missed.** A model that tested it found four faults. A call under way still handed the stopped take over, and a device that cut had no alarm. An earlier
take on the same frame was dropped before the later was known to stand, and is now kept until 0.4 s before. Taking a take back lost what an undo needs. A lasting 500 was repeated until
after the cut. Their tests are `test_a_stopped_salvo_*`, `test_a_lasting_500_*` and `Orders.OneThatIsWithdrawn*`.

**What the second missed.** A model that tested the clients found three more.

- Taking back a take that had never been sent cancelled another salvo's on the same frame, if the device's clock was a little behind. A stopped take whose frame another has been handed over for now ends with no call.
- With a stopped take between two on one frame, the first was handed over, since only its neighbour was looked at. Stopped ones are now passed over.
- A lasting 423 or 5xx stopped the salvo only if it came from the receiver. One from the source's node, or for the sender's SDP, now counts too.

Their tests are `test_a_stopped_salvo_leaves_*`, `test_a_stopped_salvo_between_*` and `test_a_lasting_503_*`.

**A change of leader** lost the count of how long a refusal had lasted. [A deadline](../yielding-to-locks.md#two-smaller-facts) has replaced that count.

**What cannot be mended.** IS-05 has no way to commit several devices together. One that is silent until the cut, or will not drop its take, still splits a salvo, and has an alarm.

**Tests.** The three `test_a_refusal_*` and `test_a_device_that_will_not_give_its_take_back_raises_an_alarm` in `nmos_registry.EndToEnd.Waiting`.
