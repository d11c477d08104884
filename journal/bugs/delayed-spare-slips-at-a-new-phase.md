# A spare's delayed sound played out of step when its picture moved to another phase

Found by a model that tested the connectors on real processes, and had written none of them.

**How it showed.** With a delay of 300 ms, four frames played 13 to 17 ms out, unmarked.

**Cause.** A spare's cohort outlasts such a move, so it vouched for what the delay line held from before. Only a fixed input's was withdrawn.

**Fix.** Every cohort but a delay in frames is withdrawn from what the line holds.

**Test.** `DelayedSound.OfASpareIsMarkedUntilItHasCaughtUpWithANewPhase`.
