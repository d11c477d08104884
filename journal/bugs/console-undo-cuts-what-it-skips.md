# Undo cut a destination that its dialog said it would skip

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** The destination was unlocked while the dialog was open. The dialog never named the sources.

**Cause.** The undo was worked out afresh when it was sent.

**Fix.** Its dry run gives the levels, and the undo may list the destinations that it keeps to.

**Tests.** `console.Overrides`, and `registry.AsShown.AnUndoSaysWhatItWouldAirAndKeepsToTheDestinationsListed`.
