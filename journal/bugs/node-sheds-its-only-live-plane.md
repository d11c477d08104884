# A node gave up its only live plane

Found by a model that tested protection and had written none of it.

**How it showed.** Blue was 4 ms slower than planned, but in time, on a link offset of 18 ms. Status showed `both`. Red was cut, and three to six frames were lost.

**Cause.** With red gone, media came later than before, which passed for a queue after 60 ms, so the node gave up a plane. Red counted as silent only after 100 ms, and was kept as the quicker.

**Fix.** In that choice, a plane that is over 10 ms behind the other counts as silent. That does not apply behind overloaded routers, where all nodes must choose alike.

**Cost.** The node still takes the change for a queue, and leaves the dead plane for a while.

**Test.** `drills.quicker-plane-is-cut`.
