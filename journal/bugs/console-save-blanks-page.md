# Saving under " ", "." or ".." blanked the console

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** The preset was lost with the page.

**Cause.** The name made another path, whose answer was read as a salvo.

**Fix.** Such a name is refused, and the preset is kept.

**Tests.** `console.Presets`.
