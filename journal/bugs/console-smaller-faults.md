# Smaller faults of the console

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** Ctrl+Enter was dropped while a Check was in flight. Shift+Enter in the empty source box preset the first source. A cancelled salvo
still "cuts at". A node with every link down stayed green on the map. Counts were stale after a removal.

**Cause.** Each showed or used a state that it had not looked at again.

**Fix.** A take does not wait for a check, an empty box presets nothing, and the rest are worked out from the present rows.

**Tests.** `console.Presets` and `console.Map`.
