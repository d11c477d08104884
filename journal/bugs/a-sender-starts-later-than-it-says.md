# A sender starts later than the time that it shows

Found by running the tests on a busy host. This is **open**.

**How it shows.** With the replicas' disks stalled for 0.95 s, an immediate activation is answered 200, and the first packet is 0.9 s later than its `activation_time`. Nothing is sent early or out of step.

**Cause.** The frame is named before the entry is written. A take that misses its frame is given another, but a setting keeps its time, and the node follows it from when it learns of it.

**A fix, not tried.** The node could show the frame on which it began, but would forget that when it restarts. The cure is to reschedule settings as takes are, which changes the log.

**Test.** `nmos_node.LateSender` is expected to fail.
