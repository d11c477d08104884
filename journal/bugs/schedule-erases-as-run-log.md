# Scheduled takes erased the as-run log

Found by two models that tested the log and the takes, and had written none of the code.

**How it showed.** With 250,000 routes scheduled for the next day, takes left the history seconds after they had played. The as-run log kept 7 of 40.

**Cause.** Waiting salvos counted against the history's limits. To spare them, trimming moved them to the end, and dropped newer records in their
place.

**Fix.** A salvo that waits is set aside, and counts only once it is over, as the newest. That includes one whose withdrawal its node has yet to
confirm, which used to be dropped. Each entry names the rules by which it applies, so a stored log replays as before.

**Cost.** A replica may hold three times the limits, where it held twice.

**Tests.** `registry.Scheduled.SalvosThatWaitPushOutNothingThatHasPlayed` and `registry.Scheduled.ACancelledSalvoIsKept*`.
