# A dead node's routes, or a drained router, freed capacity

Found by a model that tested the takes and had written none of the code. The case of a drain was a lead from reading.

**How it showed.** A link had room for two pictures and carried two. While one source's node was down, a third was accepted. Once the node was back,
all three outputs lost most of their frames, for good.

**Cause.** The accounts followed the links that were up, and a flow with no whole path loaded none.

**Fix.** A route must also fit with every link up, and with only the nodes back. Those accounts are made when a link is down and some link could be
short of room, and are then kept in step until a link changes.

**What a second model found.** It tested that fix, and had written none of it. A black output could not be switched away from its dead source, since the
flow that the take replaced was counted too. It no longer is, unless the take is scheduled. And `apply` judged first routes only on the links that were up.
Drains and plant changes now also judge all routes together with every fault mended.

**Cost.** While a plane is down, a take that fits the other plane alone is refused, as it would be with both up.

Two more followed: [a swap](swap-at-a-dead-node-overbooks.md), and [the first router back](first-router-back-is-overloaded.md).

**Tests.** `registry.FullLinks.ADeadNodesRoutesKeepTheirCapacity`, `AForcedTakeOfADeadNodesSourceMustFit`, `AnOutputCanLeaveItsDeadSource`,
`AFirstRouteMustFitBesideADeadNodes` and `ATakeMustFitTheRouterThatIsDrainedOrDead`.
