# A device that restarts without unregistering loses its take with no alarm

Suspected by a model that read the code, and shown by another in a unit test. It is open, and no fix was tried.

**How it shows.** A device is handed a take, and before the frame registers again over its old resources, playing nothing. The take is not
handed over again, and no alarm rises.

**Cause.** Only the removal of a receiver recalls its take. A new version of it looks like any other update.

**Test.** `nmos_registry.Orders.KnownIssueWaitAgainOrRaiseAnAlarmIfTheirDeviceRestartsWithoutLeaving`, expected to fail.
