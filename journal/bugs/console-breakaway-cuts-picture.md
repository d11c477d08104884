# The panel showed an audio breakaway, and Take cut the picture

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** Levels were switched off after the source was picked, and all of them cut.

**Cause.** The preset kept the levels as they were at the pick.

**Fix.** A level that is switched off leaves the selected routes.

**Tests.** `console.Presets`.
