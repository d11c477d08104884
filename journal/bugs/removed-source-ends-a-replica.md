# Removing a source just after its outage ended a replica

**How it showed.** The independent check saw a replica end with a segmentation fault as it took up an edition. It was in the new as-run log, and in no release.

**Cause.** A marked run is held for a moment, in case it goes on, and its source was named only when it ended. A removed flow belongs to no source, so the name was read from beyond another's levels.

**Fix.** The run keeps the name that it was given as it began. A flow that is gone by the time a node tells of it is `(unknown)`.

**Test.** `ReplacedDestination.AnOutageKeepsTheNameOfASourceThatIsRemovedJustAfter`, which crashed without the fix.
