# A forced take failed, if one behind it did

Found by a model that tested the core and had written none of it.

**How it showed.** A forced take to a dead source was followed within a second by an unforced one to the same output. Both ended `failed`, while the first salvo's other routes cut.

**Cause.** The forced take's second ran out while it was overtaken, so it had no frame to cut on. The leader then failed any take that had starved that long, forced or not.

**Fix.** A forced take is given a new frame instead, on which its node cuts it.

**Test.** `Salvo.AForcedTakeStillCutsIfOneBehindItFails`.
