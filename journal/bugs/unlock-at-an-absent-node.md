# An unlock at an absent node revived a cue, or lifted another user's lock

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A node was away since a forced recovery. A lock there said that lost takes were cancelled, was lifted, and the cue aired. A plain unlock lifted another user's lock that only the node held.

**Cause.** The log noted only that a destination's lock had been touched. Adoption then took whatever lock the log had.

**Fix.** The log keeps who locked or unlocked, when, and whether by override. At the adoption each meets the node's lock and takes, as it would have when it was made.
Entries of earlier releases note nothing, and replay as they did.

**Cost.** Up to four notes for each user and destination, until the node is adopted.

**Test.** `AbsentNodeLocks` in `editions_test`.
