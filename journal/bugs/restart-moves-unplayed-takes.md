# Replicas listed different frames for a take that never played

Found by a model that tested the operator's tools, and had written none of them.

**How it showed.** After a restart with another link offset, a replica that was sent a snapshot gave `replaced` takes other frames in the as-run log than the rest did.

**Cause.** The restart converted the frames of all takes in the history that had not aired. [The earlier fix](restart-rewrites-as-run-frames.md) spared only those that had.

**Fix.** It converts only those that have yet to end. The entry says so, and older entries replay as they did.

**Test.** `OtherFile.ATakeThatNeverPlayedKeepsItsFrame`.
