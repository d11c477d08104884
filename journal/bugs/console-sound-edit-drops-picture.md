# An edit of sound dropped a saved picture route

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** Two destinations of a saved salvo were given new sound with Video and Data off. Both levels were switched on again, and the
first destination was saved as sound alone.

**Cause.** Levels that were held back were forgotten whenever the selection changed.

**Fix.** Each route keeps its own held-back levels. One case still drops them: a level switched off just after the pick that set it.
Keeping that too would turn a breakaway into a whole take when the level is switched on for the next destination.

**Tests.** `console.Breakaways`.
