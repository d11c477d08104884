# The as-run log was false while a time was lived again

Found by a model that tested the log on real processes, and had written none of it.

**How it showed.** After a fast date was put right, a node's death had no `unheard`, and a live output ended on one. A replica that was away never copied an outage, and a power cut left no gap.

**Cause.** Accounts and covered times are sets of plant time, and already held the times to come.

**Fix.** A node counts its set-backs, and each pass is another run in its account. A replica that returns gives up whatever it had covered of its absence.

**Not chosen.** Dropping all that lies ahead at a set-back would let one boot at a slow date disown the whole log.

**Cost.** If a date that was slow by under a day is put right during a restart, the time passed over counts as absent, though its lines stay.

**A wrong first try** took every set-back for the plant's. The search found a node whose clock alone stepped back before it died, and which then lacked its `unheard`.

**Tests.** `RelivedLog`, `KeptLog.ANodeWhoseClockAloneStepsIsNotUnheard` and `drills.seed-77200000693`.
