# An undo that was sent before its take had cut restored a stale source

Seen three times under load by a model that had written none of the code, and then shown in the simulator.

**How it showed.** An earlier take had missed, and then cut on a new frame before the take that was undone. The undo went back to the source before
both.

**Cause.** Undo waited for an earlier take that was unreported, but took one that had missed as never playing.

**Fix.** It waits for every earlier take that is not over, for up to 1 s, and otherwise skips the destination.

**Tests.** `registry.EarlyUndo.*`.
