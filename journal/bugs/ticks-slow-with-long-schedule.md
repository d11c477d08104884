# Events came over a second apart with a long schedule

Found by a model that tested the core and had written none of the code.

**How it showed.** With 90,000 takes scheduled, ticks came 0.9 to 1.4 s apart on a busy host, and clients take a second for a lost feed.

**Cause.** Every waiting salvo's row was written again for each tick.

**Fix.** A row is skipped until its time is near, unless its record or its only route's timeline has changed.

**Tests.** `diagnosis.Events.TakesThatOnlyWait*`.
