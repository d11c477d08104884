# An export that began inside an outage looked clean

Found by a model that read the promises against the manual, which stated it as a limit.

**How it showed.** An output was black for the whole of a period, and the export of that period had no line.

**Cause.** A question read only its own seconds, and an outage is filed at its ends.

**Fix.** The answer ends with the first line of each outage that was under way. A node tells of a run again in each minute, and the replica files a reminder that is never shown itself.
So only the minute before is read, or for a node that was unheard, the time from a minute before its last word.

**Not chosen.** Searching back for each destination's last outage would read the whole log for every export.

**Cost.** An item a minute for each black output. Outages that 0.7.0 recorded have no reminders.

**Tests.** `KeptLog.APeriodThatBeginsInAnOutageHasItsFirstLine`, `SoHasOneThatBeginsMinutesIntoIt` and `AnOutageThatEndedWithItsRouteIsInNoLaterPeriod`.
