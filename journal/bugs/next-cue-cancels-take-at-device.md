# The fabric cancelled its own take at a device, and recorded it as relayed

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** Of two takes 0.8 s apart, a device that activates 35 ms after the requested time never played the first, about one time in three.

**Cause.** The second was sent 20 ms after the first's instant and got 423, and any 423 was answered with a cancel. A new leader likewise cancelled what
its predecessor had handed over, and sent it again.

**Fix.** On 423 the fabric reads what is staged. If it is this take, the device has it. Another controller's is cancelled. The take before is left
alone until the device says that it has cut, or for 2 s; if it is seen to be pending still, it is cancelled and recorded as failed.

**Cost.** One more request after a 423. A device that hides its staged parameters can keep another controller's activation for those 2 s.

**Tests.** `Calls.LeaveTheTakeBeforeToADeviceThatCutsALittleLate`, `Calls.LeaveWhatAFormerLeaderHandedOver` and the two between them.
