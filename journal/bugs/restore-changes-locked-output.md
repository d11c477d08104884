# A restore silenced a locked output that it said it had left

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The output played a foreign stream through IS-05. The restore printed "Left as it plays", and the output was marked from then on.

**Cause.** Only the route was spared. The spare input's stream was replaced with all other settings.

**Fix.** What is left as it plays keeps its receivers' parameters and its spares' streams (`web/api/restoring.cpp`). Another stream on the same spare
counts as a cut. A route to a spare that must keep another stream is left too, and named.

**Cost.** Such a route is not restored.

**Test.** `NodeSettings.ARestore*` and `AnOverridingRestore*` in `editions_test`.

**What went wrong on the way.** The last of those showed that overriding one's own lock by a restore was not recorded. It now is.
