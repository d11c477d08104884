# A sender starts later than the time that it shows

Found by running the tests on a busy host.

**How it shows.** With the replicas' disks stalled for 0.95 s, an immediate activation is answered 200, and the first packet is 0.9 s later than its `activation_time`. Nothing is sent early or out of step.

**Cause.** The frame is named before the entry is written. A take that misses its frame is given another, but a setting keeps its time, and the node follows it from when it learns of it.

**Why 0.6.0 left it open.** The node could show the frame on which it began, but would forget that when it restarts. The cure is to reschedule settings as takes are, which changes the log.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `nmos_node.LateSender`.
