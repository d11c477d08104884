# A restart with another link offset rewrote the as-run log

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Cuts that had played got another first frame than the ring had shown.

**Cause.** Every frame in the history was converted to keep its time.

**Fix.** A take that has aired keeps its frames, and stores its time. Only catalog entries that carry `thorough` do this, so old logs replay as they
did.

**Cost.** Eight bytes for each route of a record.

**Test.** `OtherFile.TheAsRunLogKeepsTheFramesAndTimesOfWhatHasPlayed` in `editions_test`.
