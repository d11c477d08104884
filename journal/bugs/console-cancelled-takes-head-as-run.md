# Cancelled takes buried the as-run log

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** A cancelled salvo of 400 routes, set for two hours on, stayed above all that played.

**Cause.** The log is in order of output time, and a cancelled take keeps its planned one.

**Fix.** The view leaves such lines out until that time. The log and its exports still have them.

**Tests.** `console.Accounts`.
