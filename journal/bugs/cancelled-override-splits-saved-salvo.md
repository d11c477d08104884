# A cancelled override still splits a saved salvo

Noted by a model while it fixed related faults, and then shown in the simulator. Still open.

**How it shows.** A scheduled saved salvo restates a destination, which is then locked. An override is scheduled and cancelled, and the destination
is unlocked and switched. The rest of the salvo cuts without it.

**Cause.** The override cancels the restating take when it is accepted, and nothing brings that take back.

**Attempt.** No fix has been tried. One must see to it that a node never holds both takes.

**Test.** `registry.SavedSalvo.KnownIssueSetsADestinationWhoseScheduledOverrideWasCancelled`, expected to fail.
