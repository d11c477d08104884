# A node gave up its only live plane

Found by a model that tested protection and had written none of it.

**How it showed.** Blue was 4 ms slower than planned, but in time, on a link offset of 18 ms. Status showed `both`. Red was cut, and three to six frames were lost.

**Cause.** With red gone, media came later than before, which passed for a queue after 60 ms, so the node gave up a plane. Red counted as silent only after 100 ms, and was kept as the quicker.

**Fix.** In that choice, a plane that is over 10 ms behind the other counts as silent. That does not apply behind overloaded routers, where all nodes must choose alike.

**What failed.** To prefer whichever plane is ahead at all. It changed nothing in 16 simulated runs of six cuts.

**What that left.** The node still took the change for a queue, and for some seconds was quick to give up a plane again. At another cut of red it gave up blue within 17 ms, before either plane was behind, and lost up to six frames after a reading of `both`.

**Cause.** A packet's lateness counted from when it was ready. One from the middle of a frame then waits up to 10 ms for its source's slot, which costs the frame nothing, but made it look too late to be of use.

**Fix.** That wait no longer counts toward finding a queue. Of 90 drawn runs with five cuts each, 81 lost frames before, and none does now.

**Cost.** A real queue must be up to a slot longer before a plane is first given up for it.

**What failed.** To count all lateness from the slot. A queue then seemed to have gone too soon, and `narrow-uplink` lost four times as many frames.

**After a real queue** the node is as quick, and 17 of 40 drawn cuts still lost frames. Now a flow with under two slots of slack gives up a plane only once the other has brought something new. That left three, which lost a frame by
trying the other plane for lateness that was only a slot's wait, so that does not count there either. To wait so on every flow cost `narrow-uplink` up to 70% more frames.

**Tests.** `drills.quicker-plane-is-cut`, `quicker-plane-is-cut-twice` and `quicker-plane-is-cut-after-a-queue`.
