# A quotation mark in a note dropped a sheet's rows

Found by a model that tested the clients and had written none of the code, and again by one that tested the fix.

**How it showed.** A note began with `"A" camera`, and a later one ended in `55"`. Two of four rows vanished, and the rest went on air. After the
first fix, an unclosed mark still did so if the next was in an earlier column.

**Cause.** Lenient parsing stayed inside the quoted cell across line ends. The first guard looked only at the cell's last line.

**Fix.** Parsing is strict, and carries on by itself after text that follows a closing mark. A cell of several lines is refused if it is closed in
that way, or if any of its later lines looks like a row.

**Cost.** A real note of several lines is refused, with the cause, if a later line has a separator with no space after it, or as many as a row.

**Tests.** `sheet.Sheet.ReadsEveryRowWhateverQuotationMarksItsNotesHave`, `RefusesANoteThatHasSwallowedRows` and `ReadsANoteOfSeveralLinesOfProse`.
