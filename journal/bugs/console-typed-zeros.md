# A search with a leading zero picked the wrong name

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** `mon042` and `cam07` aired cam070 on mon0420, where mon0042 and cam007 were meant.

**Cause.** Leading zeros were dropped from names, but not from what was typed.

**Fix.** A typed number also matches the same whole number, however either is padded. Saved salvos and third-party receivers are now
searched in the same way. Simply dropping the typed zeros would have let `cam08` pick cam80.

**Tests.** `console.Numbers`.
