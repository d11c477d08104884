# A schedule hid what had played from the as-run log

Found by a model that tested the core, and had written none of it.

**How it showed.** With 17 cancelled takes for the next day, `fabric as-run` had no line that had played. With 34,000 routes scheduled, nor had
`--since`.

**Cause.** Lines were sorted latest first, the future included, before the limit was applied.

**Fix.** The past comes first. Takes that are still to come get the room that is left, the soonest first.

**Tests.** `sim.AsRunLog.TakesThatAreStillToCome*`.
