# A sheet with a column of numbers first aired in part

Found by a model that tested the clients and had written none of them.

**How it showed.** Rows with another separator, as in two sheets that were joined, were dropped with exit 0.

**Cause.** Such a row is one cell. That fell in the column which is skipped, so the row passed for blank.

**Fix.** A row with only a remark is refused if another separator makes it a header, or a destination and a source.
At first a destination was enough, and the next tester had valid remarks refused. Asking for both let a row with a mistyped name pass for a remark.
So one name is enough if it stands in its own column under the header, as for rows above the header. A row in which no name is right is a remark.

A later tester found two more. A short row had both its names under columns of remarks, and a mistyped row was swallowed between two ditto marks.
Both are now judged by the same two rules as rows above the header. That refused notes which list sources, so one name counts only in a row's first cell, or between ditto marks.

**Test.** `Sheet.NamesTheCause`.
