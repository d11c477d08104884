# A click on the covered console took

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** With one replica frozen, `apply` covered the page for 9 s. A click where Take was aired the preset.

**Cause.** The catalog waited 10 s on one replica, and the cover let clicks through.

**Fix.** Another replica is asked without that wait, and a covered page takes no input.

**Tests.** `console.Blind`.
