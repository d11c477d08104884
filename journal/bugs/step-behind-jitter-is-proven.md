# A step behind 20 us of jitter played as `proven`

Found by a model that tested the clocks on real processes and had written none of them.

**How it showed.** Both of a venue's uplinks had up to 20 us of jitter that PTP was not told of. The venue stepped by up to 5 ms, and about 30 frames played out by all of it.

**Cause.** A link that is too noisy to show one sample still gave thin confirmation, since we thought that its bound would be too wide anyway. But the bound counts the least delays, and was 4 us.

**Fix.** Such a link confirms nothing.

**Cost.** Two-clock sound is muted while both planes have that much jitter. [The figures](../link-symmetry.md#what-is-muted-that-played) are beside those of the other fixes.

**Tests.** `Jitter.HidesNoStep`. The search's `clocks` theme had no such jitter, and now draws it.
