# Ditto marks in a sheet's notes dropped rows

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** Two rows had a lone `"` as their note. The second was not switched, and the command exited with 0.

**Cause.** The [check for swallowed rows](quote-in-note-drops-rows.md) saw cells after trimming, which took away the only line break. It also did not know a third-party receiver by its id.

**Fix.** It sees the cells as they were written, and knows ids.

**Tests.** `sheet.Sheet.RefusesANoteThatHasSwallowedRows` and `ReadsANameThatHasALineBreakAtEitherEnd`.
