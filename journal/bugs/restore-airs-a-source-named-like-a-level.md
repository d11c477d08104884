# A restore aired a source that was named like a level

Found by a model that tested the operator's tools, and had written none of them.

**How it showed.** A plant had the sources `cam2` and `cam2:audio`. After any edit, a restore of a route to `cam2` aired the other's sound.

**Cause.** To keep the levels that a source had at the backup, its route was rewritten as text such as `cam2:audio`, which was then read as a name.

**Fix.** The route is resolved first, and the levels are then kept by their ids.

**Breakaways.** A model that followed this up found the same in a route to one level. A backup wrote the second sound of `desk` as `desk:audio2`, and a restore aired a source of that name, even one that had been added since. If such a source had been removed, it aired the level instead.
A level is now written with more colons where a source has its name. A restore reads each such name by the backup's own plant file.

**Tests.** `editions.RestoreAfterAChange.ARouteDoesNotMeanASource*` and `editions.LevelNamedLikeASource.*`.
