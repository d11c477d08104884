# A cue aired on a removed output, and was on record as cancelled

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** `apply --force` removed an output whose node was cut off. The node aired its cue, which stayed `cancelled`.

**Cause.** `State::apply_edition` took every node to have the change within a second.

**Fix.** The entry's `heard` lists the destinations with takes whose nodes the leader has not heard for a second. Their cues end `lost`, which shows as `cancelled` and `unconfirmed`. Earlier entries list none, and replay as before.

**A wrong first fix.** They ended `unknown`, which shows as `accepted`, so a cancel an hour before the frame was refused as too late. A model that tried to break the fix found that.

**Tests.** `editions.RemovedCue.IsUnconfirmedIfItsNodeIsCutOff` and `CanBeCancelledUntilItsFrame`.

**What is left.** A node that is cut off just before the change, or just after it: `RemovedCue.KnownIssue*`. Only its own word could settle that, and the timeline that would carry it is gone.
Another model, which had written none of it, showed the same of a node that is heard but cannot take the change up, for a full `/dev/shm` or a hung disk: `NodeBehind.KnownIssue*`. The leader cannot foresee that when it writes the entry.
Calling every such cue `unconfirmed` would never be false, but would put the doubt on every ordinary removal too, for good. It was not done.

The warning of `apply` first overlooked a cue whose cancel had not reached the node: `RemovedCue.IsWarnedOfThoughACancelHasYetToReachItsNode`.
