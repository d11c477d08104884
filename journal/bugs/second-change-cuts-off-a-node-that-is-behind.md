# A second change cuts off a node that is behind

Open. Found on real processes by a model that tried to break another fix, and had written none of the code.

**How it shows.** A node cannot take up one `apply`, for a full `/dev/shm` or a hung disk. A second is accepted with no warning. The node then goes `stale`, and takes to it and of its sources are rejected.
What it plays goes on. A cue that is cancelled meanwhile airs, and the cancel says `unconfirmed`.

**Cause.** A control message names its edition and the one before, so `Channel::same_plant` knows a sender that is one edition ahead, and no further.

**No fix was tried.** Refusing the second change would also refuse the earlier file, which is how an operator frees a node that lacks room for a ring.

A link offset that is `auto` would make the second change by itself, so it waits until no running process is behind (`Offsets.AutoWaitsForANodeThatIsBehind`).

**Test.** `editions.NodeBehind.KnownIssueItGoesOnCuttingAfterASecondChange`.
