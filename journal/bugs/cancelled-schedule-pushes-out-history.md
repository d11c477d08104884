# Cancelling a long schedule erased the record of later takes

Found by a model that tested the core and had written none of the code.

**How it showed.** 260,000 routes were scheduled, a take cut, and the schedule was cancelled. The take was gone from the history and the as-run log,
and could not be undone.

**Cause.** A salvo that stops waiting counts against the history's limits again as the newest. That suits one that has just played, and not one that
was cancelled.

**Fix.** From rules 3 salvos that were cancelled while they waited have limits of their own, as large as the history's.

**Tests.** `registry.Scheduled.NorDoTheyOnceTheyAreCancelled`.

**What a second model found.** It tested this fix, and had written none of it. The first fix let a cancelled salvo keep its age. With a full history
it was then dropped at once, and subscribers saw it `waiting` for good.
