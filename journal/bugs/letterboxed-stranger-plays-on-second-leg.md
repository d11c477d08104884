# Another sender played on the second leg if both pictures were letterboxed

Found by a model that tested the fixes and had written none of them.

**How it showed.** Two unlike pictures with black top rows were each sent in a burst. When the first leg stopped, the other picture played as `live`.

**Cause.** One packet is kept for comparison each millisecond, which of a burst is always the first.

**Fix.** A kept packet of one colour gives way to the first in its picture that is not. See `Legs.AnotherSenderOfBurstsNeverPlays*` in `edge_test`.

**Still open.** Pictures that begin with the same pattern still pass for one. Comparing another row in each picture was weighed and not built: it would miss legs that differ only at the top, which are found today,
and a slow leg's first comparison could fall in the bottom bar. Keeping several packets of each picture should close it. `Legs.KnownIssueAnotherSenderOfBursts*` is expected to fail.
