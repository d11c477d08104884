# An undo that was sent early restored the wrong source

Seen under load, and suspected from the code, by models that had written none of it. Each case was then shown in the simulator.

**How it showed.** An undo that was sent before its take had cut went back past an earlier take that had missed and then cut, or past a withdrawn one
that was on air. An undo also overrode another user's scheduled take that fell due just before its own frame.

**Cause.** Undo took a missed or withdrawn take as never playing, and looked only at takes that were due when it was planned.

**Fix.** In those cases it waits for the node's word, for up to 1 s, and otherwise skips the destination. It waits for a scheduled take that it would
pass, and then finds the destination changed.

**Tests.** `registry.EarlyUndo.*`, `registry.Ending.AnEarlyUndo*` and `registry.Ending.UndoDoesNotOverride*`.
