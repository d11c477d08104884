# A UTF-16 sheet with no byte-order mark was refused

Found by a model that tested the clients and had written none of them.

**How it showed.** It was "not text", though the manual says that the mark makes no difference.

**Cause.** Only the mark told UTF-16.

**Fix.** So does a zero in just one of the first two bytes, which no other text has.

**Cost.** None. Such a file must begin with a Latin-1 character, as every header does.

**Test.** `Sheet.ReadsEveryEncodingThatExcelSaves`.
