# A search in Saved fired the earlier pick

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** Searching for "closing", Enter and Ctrl+Enter fired "opening".

**Cause.** The pick outlived the search.

**Fix.** Searching drops the pick.

**Tests.** `console.Presets`.
