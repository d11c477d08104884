# A replaced destination went back to the source before a cue

Found by a model that tested the history and had written none of it.

**How it showed.** `apply --force` changed an output's link offset 60 ms after a scheduled take had cut. The output came back on the earlier source, as `live`.

**Cause.** The new timeline counted no scheduled take until the log had settled it.

**Fix.** It counts every take that was due when the change was asked for. A take that is too near to cancel, or is stopped and may yet cut, has no right answer, so the change is refused
for that moment, and `fabric apply` waits. The entry says that these rules hold, so earlier logs replay as they did.

**Tests.** `ReplacedDestination.KeepsACueThatHasCutAndIsNotYetSettled` and `WaitsForACueThatIsTooNearToCancel`.
