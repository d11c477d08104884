# Two gateways could share a source or a destination

Found by a model that tested gateways and had written none of them.

**How it showed.** `check` passed the plant. Of two gateways on one destination, the later to start could not listen, and ended. Two on one source were both `live`, though only one was on air.

**Cause.** Each entry was checked alone.

**Fix.** The plant file is refused, with the name of the other gateway. To send one picture to two peers, route it to two destinations.

**Cost.** None.

**Test.** `GatewayEntries.ASourceOrDestinationHasOneGateway`.
