# A cancelled override split a saved salvo

Found by a model while it fixed related faults, and then shown in the simulator.

**How it showed.** A scheduled saved salvo restated a destination, which was then locked. An override was scheduled and cancelled, and the destination
was unlocked and switched. The rest of the salvo cut without it.

**Cause.** The override cancelled the restating take as soon as it was accepted, since a node must never hold both.

**Fix.** While a scheduled override stands before it, the take is barred: it stays in the registry, with its capacity, and is left out of every push.
It is cancelled once the override has cut, and goes back to the node if the override or the lock goes. The node needed no change.

**What failed.** Cancelling the whole salvo at any override. Two tests of 0.5.0 say that the rest goes ahead, and an emergency take to one monitor
should not stop a programme change.

**What a second model found.** It tested that fix, and had written none of it. An unlock after the salvo's frame freed the barred take, which cut
seconds late. It now cancels it.

**Tests.** `registry.SavedSalvo.SetsADestinationWhoseScheduledOverrideWasCancelled`, `DoesNotUndoAScheduledOverrideThroughTheLock` and
`FollowsAScheduledOverrideOnceTheLockHasGone`.
