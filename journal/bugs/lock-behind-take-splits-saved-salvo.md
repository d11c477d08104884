# A lock just behind a take split a saved salvo, and did not say so

Found by a model that tested the core and had written none of the code.

**How it showed.** A scheduled all-or-nothing saved salvo restated a destination. That was switched, and locked before the take had cut. The salvo
lost that one route, and the lock's reply did not name it.

**Cause.** The leader judged the salvo harmless without the take that was under way. Applying the lock then found otherwise, and withdrew only the one
take.

**Fix.** A salvo that is spoilt by a lock's own entry, or by a take that the lock withdraws later, is stopped whole. The entry that spoils it names
it.

**Tests.** `registry.SavedSalvo.IsStoppedWholeByALockJustBehindATakeThatSpoilsIt` and `IsNamedByTheOverrideThatTakesADestinationOutOfIt`.
