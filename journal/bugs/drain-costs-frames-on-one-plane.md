# A drain costs frames on a route with one plane (open)

Listed as a suspicion in the known issues, and shown in the simulator by a model that was writing tests for those.

**How it shows.** A venue is 60 ms away in one plane, and its routes have a link offset of 100 ms. One of two core routers is drained. Four outputs are black for 3 or 4 frames each.

**Cause.** A flow leaves its old path as it joins the new one, so nothing comes until the join has made a round trip. The backfill is then too late.

**No fix was built.** The old path could be kept until the new one delivers. But two routers that move at once could then each feed the other, and a run of packets has no hop count to end such a loop.
Refusing the drain would leave no way to service the router.

**Test.** `drills.KnownIssue.drain-on-one-plane`.
