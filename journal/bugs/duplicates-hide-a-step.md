# A step was not taken off while the network duplicated packets

Found by a model that tested the inputs and had written none of them. 0.6.0 had it.

**How it showed.** Each packet came again 2.5 ms later. A step of the timestamps then marked 28 frames in place of 2. If the duplicates ended within a second, the sound was out by the step.

**Cause.** Two packets in a row must agree on a step, and a duplicate always came between them. Only the buffer dropped duplicates, after they had been timed.

**Fix.** A leg drops a packet whose number and timestamp it has seen among its last 128.

**Test.** `Step.IsTakenOffThoughTheNetworkDuplicatesEveryPacket`.
