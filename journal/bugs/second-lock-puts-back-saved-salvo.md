# A lock just after a saved salvo had cut switched its output back

Found by a model that tested the core and had written none of the code.

**How it showed.** The destination had been locked and unlocked while the salvo waited, and then switched. A second lock, 30 ms after the cut, put the
old source back for good.

**Cause.** An earlier fix marked a take that passes a lock, and nothing cleared the mark. The second lock took it for one that must change nothing.

**Fix.** Every lock and unlock clears the mark, and a lock judges the takes afresh.

**Tests.** `registry.SavedSalvo.StandsUnderALockJustAfterItHasCutThoughItOncePassedAnother`.
