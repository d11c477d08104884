# A drain or an apply muted two-clock sound

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Each passed the loss of the only path whose stated asymmetry could prove the two clocks of a route on air.

**Cause.** They weighed paths, capacity and time, but not clock bounds.

**Fix.** They work out the least bound that the stated asymmetries allow, by the code that judges a lone plane, and refuse if that would newly mute a route.

**Cost.** None on a plant without two-clock routes. Noise, and asymmetry that no link states, are still not foreseen.

**Test.** `Upkeep.TheOnlyPathThatProvesTwoClocksStays` in `editions_test`.
