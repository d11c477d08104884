# Flows that leave a dead or slow router can overload their detour

Found by a model that read the manual's limits, and shown by another. This is **open**.

**How it shows.** Four pictures leave a dead router for a link with room for two, though a longer way has room for all.

**Cause.** Flows follow the fewest hops, and takes are not checked against failures that have yet to come.

**A fix, not yet tried.** Check each take against every single failure, which refuses takes that play well, or route by capacity, which routers do not know.

**Test.** `FullLinks.KnownIssueFlowsThatLeaveADeadRouterFitTheirDetour` is expected to fail.
