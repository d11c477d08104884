# A breakaway was checked without the take just before it

Found by a model that tested locks and takes and had written none of them.

**How it showed.** A take was followed after 5 ms by a take of sound alone. Sound that could not be in time beside the new picture was accepted, and muted for good. Sound that could was rejected.

**Cause.** The levels that a breakaway keeps were read from the applied timeline, which lacks takes that are still being stored.

**Fix.** The leader keeps the routes that it has planned until they are applied, and lays them over the timeline.

**Rejected.** Making the breakaway wait. Every source that lacks a level makes a breakaway, so a busy output would get one take for each commit, and hold others up behind it.

**Test.** `Breakaway.IsCheckedWithATakeThatIsStillBeingStored`.
