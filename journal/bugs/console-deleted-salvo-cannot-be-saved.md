# An edited salvo that had been deleted could not be saved again

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** Every try was refused.

**Cause.** The page kept sending the old revision.

**Fix.** It reads the name's present state first.

**Tests.** `console.Presets`.
