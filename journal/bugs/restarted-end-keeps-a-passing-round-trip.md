# A plane's bound stayed wide for good after a router restarted in a passing reroute

Found by the seeded search (seed 810008465).

**How it showed.** A link of 290 ms grew by 21 us each way for a second, and its far router restarted meanwhile. That plane's bound stayed at 23 us, and the route showed `single` to the end.

**Cause.** The restarted end took the link's first round trip from the other, which had moved it to the longer path. The other end moved it back, but the figure was never taken again.

**Fix.** An end keeps taking the other's figure until one of its own measurements has met it.

**Open.** A model that tested the fix let the restarted end meet the longer path, and then had the link return to its first during a cut. That end never learns of the first path, and the bound stays wide.
Each end would have to tell the other both figures. That was not built.

**Tests.** `drills.seed-810008465`. `drills.KnownIssue.restart-in-a-reroute` is expected to fail.
