# Two mistakes with Windows-1252 cost routes and locks

Found by a model that tested the operator's tools and had written none of them.

| How it showed | Cause | Fix |
|---|---|---|
| A comment in Windows-1252 was added to a UTF-8 file. At the next start every accented name changed, and lost its route and lock. | One byte that is not UTF-8 made the whole file Windows-1252. | A file that has both kinds is refused. |
| A plant of 0.5.0 had an SDP file in Windows-1252, and had been changed. After the upgrade its first file was a new plant. | The digest that stands for 0.5.0's was taken after the SDP had been decoded. | It is taken of the bytes as saved. |

**What failed.** At first any bytes that spelt a character in UTF-8 counted. Two testers found at once that German quotes and French guillemets do. Now a whole string or comment must be UTF-8, which an opening quote prevents.
A third found that an apostrophe within a word, as in `l'invité`, was taken for the start of a string. It no longer is.

**Cost.** A true Windows-1252 file is still refused, with its cause, if one of its strings or comments is UTF-8 by chance, as `CAFÉ’S` is.
To decode each line by itself was dropped, since a comment may share a name's line.

**Tests.** `Load.RefusesAFileThatIsOnlyPartlyUtf8`, `Load.ReadsWindows1252WhosePunctuationSpellsUtf8ByChance` and `Load.AnSdpFileIsTheSameHoweverItWasSaved`.
