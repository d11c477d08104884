# Each lock made the next slower while a saved salvo was scheduled

Found by a model that tested the core and had written none of the code.

**How it showed.** 504 routes were saved and scheduled 24 times, and one output was locked and unlocked in turn. The 1,145th lock stalled every
replica for 115 ms, and a restart then took 102 s.

**Cause.** A salvo kept the id of every lock that it had passed, and each lock went through all its routes once for each of those.

**Fix.** From rules 3 it keeps only the locks whose answers name it. Its routes are gone through once an entry, which also shortens the replay of
older logs.

**Tests.** `registry.SavedSalvo.KeepsNoList*`.
