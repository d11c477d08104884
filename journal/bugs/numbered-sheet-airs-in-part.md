# A sheet with a column of numbers first aired in part

Found by a model that tested the clients and had written none of them.

**How it showed.** Rows with another separator, as in two sheets that were joined, were dropped with exit 0.

**Cause.** Such a row is one cell. That fell in the column which is skipped, so the row passed for blank.

**Fix.** A row with only a remark is refused if another separator makes it a header, or a destination and a source.
At first a destination was enough, and the next tester had valid remarks refused. Such a row with a mistyped name still passes for a remark.

**Test.** `Sheet.NamesTheCause`.
