# A change to the plant dropped a dialog, and the rest of the typing aired an Undo

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** With one replica dead, `apply` replaced the page for 0.5 s. A typed "u" opened Undo, and Enter cut on air.

**Cause.** A new catalog counted as a failure, which unmounted the page, and the dialog focused the button that airs.

**Fix.** The page stays mounted while it reads the new plant. Typing that loses its field is dropped, and words typed at the Undo dialog do not
confirm it.

**Tests.** `console.Blind` and `console.Overrides`.
