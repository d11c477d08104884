# A late answer acted on the next preset

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** While a take or a save waited for its answer, the operator went on. The answer then erased a typed time, so that the next take
cut at once; left a route that had cut, which aired again; cleared new routes; or ticked All or nothing.

**Cause.** The answer acted on the preset as it was by then, and knew its routes by object identity, which a level button broke.

**Fix.** Picks and edits of the time are numbered. A press notes the numbers, and its answer removes only what is no newer, level by level.
Firing a saved salvo erased a time in the same way, and follows the same rule.

**Tests.** `console.LateTakes` and `console.LateSaved`.
