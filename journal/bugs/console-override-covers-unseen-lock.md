# Override cut through a lock that the page had not shown

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** A second lock, made within a second of the Take, was cut too.

**Cause.** `override` covered every lock.

**Fix.** It may be a list of the locks' `since` values, and the leader overrides only those. The console sends that.

**Tests.** `console.Overrides`, and `registry.AsShown.AnOverrideSparesALockThatWasNotSeen`.
