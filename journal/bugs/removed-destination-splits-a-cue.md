# After a restart had removed a destination, a lock split a cue

Found on real processes by a model that had written none of it, by restarting a plant with another file.

**How it showed.** An all-or-nothing cue was an hour away when the new file removed one of its destinations. The record called that route `unconfirmed`, as if it might have cut.
A lock on a second destination then stopped only its own route, and the rest stayed scheduled. 0.6.0 does the same.

**Cause.** The entry that stores a new file's catalog tells by its date which takes can never have cut. Replicas elect a leader before their clocks lock, so it had no date.

**Fix.** The leader waits until it knows the time, as it must before it gives any node a route. The first catalog removes nothing, and does not wait. Having the lock look at the salvo's
time instead would have left the record vague, and changed how stored locks replay.

**Tests.** `LongSchedule.ACueIsStoppedWholeIfAnotherFileRemovesPartOfIt` needs the date. The restart [now cancels the cue itself](forced-apply-splits-a-cue.md),
so `Stored.ALockStopsACueWholeThoughAnotherFileHasRemovedPartOfIt` tries the lock after an older entry.
