# A take just after a change to the plant had no deadline

Suspected by a model that tested the console and had written none of the code, and then shown by its test.

**How it showed.** It was sent without `Fabric-Deadline`, so it could have cut after the page had given it up.

**Cause.** The page forgot the plant's time until the first status of the changed plant.

**Fix.** It reckons on from the last status. A page that has never had one sends no change, and says so.

**Tests.** `console.ChangedPlant`.
