# `why --at` blamed the wrong source for a run that began with a cut

Found by a model that tested the clients and had written none of the code.

**How it showed.** After a forced take of an absent source it said that packets were lost, and to relieve the machine.

**Cause.** The run was noted with the route from before the cut.

**Fix.** A run takes its route from the frame itself, and a change of route begins another.

**Tests.** `diagnosis.Why.BlamesARunThatBeginsWithACutOnTheNewSourceAndKnowsItBeforeItEnds`.
