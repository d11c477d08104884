# A node gave up its only live plane

Found by a model that tested protection and had written none of it. Part of it is **open**.

**How it showed.** Blue was 4 ms slower than planned, but in time, on a link offset of 18 ms. Status showed `both`. Red was cut, and three to six frames were lost.

**Cause.** With red gone, media came later than before, which passed for a queue after 60 ms, so the node gave up a plane. Red counted as silent only after 100 ms, and was kept as the quicker.

**Fix.** In that choice, a plane that is over 10 ms behind the other counts as silent. That does not apply behind overloaded routers, where all nodes must choose alike.

**Open.** The node still takes the change for a queue, since packets from the middle of a frame look too late though they are not needed yet. After a second on blue it tries red alone, and for some seconds it is quick
to give up a plane again. Another cut of red in that time can cost up to six frames. On real processes, 2 of 10 cuts in quick succession did, each after a reading of `both`, where 10 of 16 had.
The cure is probably to judge a packet by when its frame is due.

**What failed.** To prefer whichever plane is ahead at all. It changed nothing in 16 simulated runs of six cuts.

**Tests.** `drills.quicker-plane-is-cut`. `drills.KnownIssue.quicker-plane-is-cut-twice` is expected to fail.
