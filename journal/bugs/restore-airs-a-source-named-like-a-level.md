# A restore aired a source that was named like a level

Found by a model that tested the operator's tools, and had written none of them.

**How it showed.** A plant had the sources `cam2` and `cam2:audio`. After any edit, a restore of a route to `cam2` aired the other's sound.

**Cause.** To keep the levels that a source had at the backup, its route was rewritten as text such as `cam2:audio`, which was then read as a name.

**Fix.** The route is resolved first, and the levels are then kept by their ids.

**Test.** `editions.RestoreAfterAChange.ARouteDoesNotMeanASource*`.
