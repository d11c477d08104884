# A quotation mark in a note dropped a sheet's rows

Found by a model that tested the clients and had written none of the code, and twice more by models that tested the fixes.

**How it showed.** A note began with `"A" camera`, and a later one ended in `55"`. Two of four rows vanished, and the rest went on air.

**Cause.** Lenient parsing stayed inside the quoted cell across line ends.

**Fix.** Parsing is strict, and carries on by itself after text that follows a closing mark. A cell of several lines is refused if it is closed in
that way, or if one of its lines is a header, or names one of the plant's destinations where a row would.

**What failed.** Two guards counted separators. The first looked only at the last line. The second took short rows typed with spaces for prose, and
refused "pan, tilt, zoom". The text alone cannot tell them apart.

**Cost.** A sheet with a note of several lines that has a separator costs one more read.

**Tests.** `sheet.Sheet.ReadsEveryRowWhateverQuotationMarksItsNotesHave`, `RefusesANoteThatHasSwallowedRows` and `ReadsANoteOfSeveralLinesOfProse`.
