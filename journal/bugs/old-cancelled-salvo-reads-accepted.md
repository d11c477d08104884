# A cancelled salvo read as still to come once its record had shrunk

Seen once by a model that tested the log, and had written none of it.

**How it showed.** A look-up gave `accepted` and a frame in the future, and the cancel, sent again, got "too late".

**Cause.** What is kept of an old salvo did not say that it was cancelled.

**Fix.** It does. The look-up says so in its `reason`, and the cancel gets 200.

**Tests.** `registry.Scheduled.ACancelledSalvoIsKept*`.
