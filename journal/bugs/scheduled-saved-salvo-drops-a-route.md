# A scheduled saved salvo lost its route to a locked destination

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** The destination was locked on the same source when the salvo was scheduled. It was then unlocked and switched. On the frame only
the other routes cut, and the history said `done`.

**Cause.** A route that passes a lock made no take, however far off its frame, lest it cut through the lock after an override.

**Fix.** A scheduled one makes a take. The entry of an override that disagrees withdraws that take, so a node never has one without the other. The
route is rejected as locked while an earlier override that disagrees is undecided.

**Cost.** Such a route is checked like any other, so an absent source or node now rejects it. It ends as `cut`, not `done`.

**What failed.** Two designs were dropped unbuilt. Rejecting the salvo refuses what the manual allows. Making the take at the unlock would pass by
admission.

**Tests.** `registry.SavedSalvo.SetsADestinationThatWasLocked*`, `DoesNotPassALock*` and `PassesALockedDestinationOnlyIfItLeavesItAsItIs`.
