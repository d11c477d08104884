# A period deep in a clean stop exported as clean

Found by a model that tried to break the latest fixes, on real processes.

**How it showed.** An output was black while every replica was stopped. A period that began over 64 s into the stop had no line.

**Cause.** [The search for outages under way](as-run-period-hides-its-outage.md) counts on a reminder each minute, and nobody files one in [a rest](as-run-gap-after-a-clean-stop.md).

**Fix.** For a period that begins in a rest, it reads from a minute before the rest. Filing the reminders afterwards would cost memory without bound.

The same model saw that an answer which the limit cuts short lacks that line. It is the earliest, so it comes once, in the last part. The manual said "whatever the limit", and now says this.

**Test.** `RestedLog.APeriodDeepInItHasTheOutageUnderWay`.
