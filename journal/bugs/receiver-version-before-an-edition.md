# An IS-04 receiver changed sender with no new version

Found by a model that tested the clients and connectors and had written none of the code.

**How it showed.** A take, and an `apply` within 0.1 s.

**Cause.** The version was the later of the last cut and the edition. The cut was shown after the edition, and was the earlier of the two.

**Fix.** A cut shortly before the edition gives a version within the millisecond after it, which grows with the cut.

**Tests.** `editions.Versions.*`.
