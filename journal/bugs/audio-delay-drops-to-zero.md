# An audio delay dropped to 0 while it was being adjusted

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** With 100 changes a second, runs of about 20 ms played with no delay, unmarked.

**Cause.** The registry keeps three values of a setting. Capture could be behind all of them, and read that as no delay.

**Fix.** The delay in force holds until a newer one is due.

**Tests.** `AudioDelay.HoldsWhileAllItsValuesAreStillToCome` in `tests/node/edge/audio_delay_test.cpp`.
