# A drain overlooked a forced route

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A source on a drained node was forced on air. `drain` then said that its output's node might be stopped.

**Cause.** Drained nodes counted as gone, so the route counted as lost already.

**Fix.** A node counts for as long as it runs. A new destination's first route is still refused on a drained one.

**Cost.** Such a route now holds up drains and changes as any other does.

**Test.** `Upkeep.ARouteThatWasForcedFromADrainedNodeCounts` in `editions_test`.
