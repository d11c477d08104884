# Clumps within the slack, or a source's restart, starved a route's own repair

Found by a model that tested the fixes of protection, repair, sheets and the console and had written none of the code.

**How it showed.** With 60 ms clumps that the file did not state, and 1% loss, 129 of 750 frames were lost. Under that loss a restart cost two or
three times the frames.

**Cause.** The least lateness is nothing under clumps, so packets on their way were asked for, as were those that a restarted source never sent. The
flow was then always in debt.

**Fix.** A flow has two accounts. Overdue packets and gaps of over 50 ms are charged to one, and the short gaps that plain loss leaves to the other.

**Tests.** `diagnosis.Repair.NorAreThoseThatComeInClumps` and `WhatARestartedSourceNeverSentHoldsUpNoLaterRepair`.
