# A name that ends in a space could not be exported and put back

Found by a model that tested the clients and had written none of the code.

**How it showed.** The sheet named another destination.

**Cause.** Cells are trimmed when they are read.

**Fix.** Such a name is exported between apostrophes, which reading takes off.

**Tests.** `sheet.Sheet.ReadsItsOwnExportOfNamesWithSpacesAtTheirEnds`.
