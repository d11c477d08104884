# A cancel did not reach a node that was behind on an edition

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** A node in full contact could not take up an `apply`, since its `/dev/shm` was full or its disk hung. One of its outputs had a cue, and was then given a second, an hour ahead, of an added source.
A cancel of the first, 4 s ahead, got 504. The cue aired, and stayed on air for 376 frames, until the node caught up. An all-or-nothing cue that a lock had stopped elsewhere split in the same way.

**Cause.** A node sets a whole timeline aside if any take on it names a flow that it lacks, and the withdrawals are on that timeline. The leader cleared such takes out of the way only for an overdue take.

**Fix.** It does so too for a withdrawal that the node has not heard, once that take is 2 s away. Until then the node may catch up, and keep both.

**The first fix made a bug.** It cleared the way for any withdrawal, even of a take that the node had never read, and so failed a cue for nothing. A model that tried to break the fix found that. The take's own entry is now compared with what the node has.

**Cost.** The later cue fails, and says why. Only that route does, so an all-or-nothing cue splits: `NodeBehindWithCues.KnownIssue*`. That was judged better than airing a cancelled take with no end. The cancel still gets 504 if it comes over 2 s ahead. A cue that is due within 2 s of the `apply` can still cut, and is then put back.

**Not chosen.** The node could obey the withdrawals alone. It would then hold a timeline of no revision, of which its reports could say nothing.

**Tests.** `editions.NodeBehindWithCues.*`. The first and third failed before their fixes.
