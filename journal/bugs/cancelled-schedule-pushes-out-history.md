# Cancelling a long schedule erased the record of later takes

Found by a model that tested the core and had written none of the code.

**How it showed.** 260,000 routes were scheduled, a take cut, and the schedule was cancelled. The take was gone from the history and the as-run log,
and could not be undone.

**Cause.** A salvo that stops waiting counts against the history's limits again as the newest. That suits one that has just played, and not one that
was cancelled.

**Fix.** From rules 3 a cancelled salvo keeps its age.

**Tests.** `registry.Scheduled.NorDoTheyOnceTheyAreCancelled`.
