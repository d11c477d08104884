# Undo left out a replaced output without a word

Found by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** `apply --force` changed an output's link offset. An undo of its last salvo neither switched nor named it, and switched the rest even with `require: all`.

**Cause.** `can_undo` dropped each route whose destination's id had gone.

**Fix.** Such a route is skipped by name, with the cause, like any other that cannot be undone. It is not undone, since the new destination's timeline
does not say which salvo last changed the old one.

**Test.** `editions.Apply.AnUndoNamesADestinationThatHasBeenReplacedSince`.
