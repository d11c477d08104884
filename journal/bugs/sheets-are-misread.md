# Sheets aired in part, on the wrong level, or late

Found by a model that tested the clients and had written none of them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A sheet whose header was sorted in among its rows aired only those below. | Rows above the header were skipped as titles. | One that names a source of the plant, or a destination and anything in a source's column, stops the sheet. | `Sheet.RefusesARouteAboveTheHeader` |
| `Audio 1-2` switched `audio12`. | Hyphens, dots and spaces were dropped, between digits too. | Two numbers are never joined, so the heading is unknown. | `Sheet.NeverJoinsTwoNumbersOfAHeading` |
| `--in 6` cut after 10 s, with 500 notes of two lines and 9,000 destinations. | Its clock started once the sheet was read, and each line of a note folded every name again. | The clock starts with the command, and names are folded once. | `test_a_delay_counts_from_before_the_sheet_is_read` in `cli.AsTyped` |

**Cost.** A sheet with a title in a source's column has the plant's lists read first.
