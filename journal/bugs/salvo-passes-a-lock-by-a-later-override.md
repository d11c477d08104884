# A saved salvo passed a lock by an override that came after it

A model that tested the core, and had written none of it, wrote the script. It shows only on one of the two house frames of an output's frame, so it held when it was first run.

The house ran at 50 and a locked output at 25. A saved salvo named the sources of an override that was one house frame later, on the same frame of that output.
It was accepted, its take there was withdrawn at once, and its other routes cut, even if the override was cancelled.

**Cause.** The check counted every take of that frame as earlier. The timeline orders them by the instants that they name.

**Fix.** The check leaves out those that name a later instant, so the salvo is rejected. How entries apply is unchanged.

**Test.** `SlowerDestination.ASavedSalvoDoesNotPassALockByALaterOverrideOfTheSameFrame` failed without the fix.
