# A clean hand-over fired the alert for marked frames

Found by a model that tested the clients and had written none of the code.

**How it showed.** `fabric_frames_marked` went from 17 to 6, which Prometheus reads as 6 more. The ring had none.

**Cause.** The successor counted the frames that it only rehearsed.

**Fix.** Its counts of frames begin when it goes on air.

**Tests.** `sim.HandOver.CountsNoFrameThatTheSuccessorOnlyRehearsed`.
