# Routes stayed on one plane for good after a queue had gone

Found by a model that tried to repeat one run in which routes stayed on one plane after an overload. That run was not kept, so this may not be its cause.

**How it showed.** A path was 60 ms longer than the plant file said, under 100 ms of link offset, and showed `both`. A queue came for a second, and the routes gave up a plane. They never took it back.

**Cause.** A flow that has been in a queue counts as still in it while it has used over half of its slack. On that path it always had.

**Fix.** Lateness that had been level for two seconds before the queue is the path's own. The queue counts as there while it takes half of the slack that is left.

**Cost.** On such a path, under a link that stays too narrow, trying for the second plane can cost a few frames. It is then tried once a minute.

**What failed.** Learning that level after the queue. A link that is too narrow for both planes also makes one plane steadily late, and trying for the other then cost
frames in `narrow-uplink`. So a path that grows by over half of its slack during a queue, or within 10 s of one, still keeps one plane until it is shorter again.
So can one that took just under half before.

**Found by reading.** A flow that tried its other plane, because the one that it kept was too late, forgot when it was to return to both. It now keeps that time. No drill
showed this, since a later change of strain set the time again in each.

**What did not repeat it.** 500 simulated runs and 40 on real processes, with up to four squeezes, stalls of up to 1.5 s, delays and restarts each. All got both planes back,
and none had an output that was `live` while it [kept losing frames](changes-lost-on-a-stalled-host.md).

**Tests.** `drills.queue-on-a-longer-path` and `node.CongestionTest.AQueueEndsOnceMediaIsNoLaterThanBeforeIt`. `drills.path-grows-in-a-queue` passes since [links are measured](../measured-links.md).
