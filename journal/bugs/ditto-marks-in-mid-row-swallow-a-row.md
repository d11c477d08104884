# Ditto marks in mid-row swallowed a sheet's mistyped row

Found by a model that tested sheets and had written none of it, on real processes.

**How it showed.** `mon2,",cam2` above `monn3,",cam3` aired cam3 on mon2, with exit 0. A mistyped row with another separator was skipped if its note held a comma.

**Cause.** A quotation mark counted as a ditto only if it ended its line. A row was read again with another separator only as far as its first comma.

**Fix.** A mark that is all of its cell is a ditto, in any column. The whole line is read again.

**Test.** Five more cases among the refusals in `tests/web/sheet/sheet_test.cpp`, which failed before the fix.

**Cost.** A second tester wrote three contrived notes that read as rows, and are now refused with their row number. It also found that reading only the whole line lost a case, so both are read.
