# `why --at` missed a marked run while its node could not report

Found by a model that tested the record of requests and had written none of the code.

**How it showed.** A source was lost for 0.2 s at the start of 1.6 s without control. Every replica then said live.

**Cause.** A node repeated a run for 1 s, heard or not, and counted as heard for 2 s.

**Fix.** A run is sent to each replica until that has acknowledged it, for up to 5 s. A longer silence is recorded as a time of no account.

**Tests.** `diagnosis.Why.RemembersARunFromWhileTheNodeCouldNotReport`.
