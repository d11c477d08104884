# Flows that leave a dead or slow router can overload their detour

Found by a model that read the manual's limits, and shown by another. This is **open**.

**How it shows.** Four pictures leave a dead router for a link with room for two, though a longer way has room for all.

**Cause.** Flows follow the fewest hops, and takes are not checked against failures that have yet to come.

**What was tried.** Each take was also checked against the plant with each router dead in turn. That passed this test and the registry's others, and the drills `narrow-uplink`,
`router-loss` and `maintenance`. But every replica then keeps a copy of its accounts for each router, and rebuilds them all whenever a link changes.
The simulated `match-day` had reached 1.7 GB against 1.2 GB when both runs were stopped, after 200 s; how long a rebuild holds up takes was not measured.
It also refuses takes that play well: where two routers share the load, each could be only half full, though the other plane covers the loss of one. So it was not kept.

Then routers were made to hold back the flows that a link had no capacity for, once it had been overbooked for 2 s. That passed this test. But two of its four outputs
went from `live` to `marked`, since a link may carry more than its stated capacity, as this one does. A router cannot tell, so that would mute what plays, and it was not kept.
The other cure is to route by capacity, which needs every router to know every link's load.

**Test.** It now has [an alarm](../measured-links.md#overbooked-links): `FullLinks.ADetourThatIsOverbookedHasAnAlarmUntilTheRouterIsBack`.
`registry.FullLinks.KnownIssueADetourIsOverbooked` asks for no overload, and is expected to fail.
