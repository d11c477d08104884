# A saved salvo with names in another case aired the wrong source

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** `MON1,CAM2` was edited to cam4 on the panel, and cam2 aired. A locked `MON2` showed no padlock.

**Cause.** Names were stored as typed, and the page matched them exactly.

**Fix.** A saved salvo is read back with the plant's spelling.

**Tests.** `console.Presets`.
