# A drain or an apply muted two-clock sound

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Each passed the loss of the only path whose stated asymmetry could prove the two clocks of a route on air.

**Cause.** They weighed paths, capacity and time, but not clock bounds.

**Fix.** They work out the least bound that the stated asymmetries allow, by the code that judges a lone plane, and refuse if that would newly mute a route.
At first only routes that played were judged so. Another model that tested the fix drained the path while the route's node was down, so it is now judged as mended too.

**Cost.** None on a plant without two-clock routes. Noise, and asymmetry that no link states, are still not foreseen.

**Tests.** `Upkeep.TheOnlyPathThatProvesTwoClocksStays` and `SoItDoesWhileTheRoutesNodeIsDown` in `editions_test`.
