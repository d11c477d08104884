# Two mistakes with Windows-1252 cost routes and locks

Found by a model that tested the operator's tools and had written none of them.

| How it showed | Cause | Fix |
|---|---|---|
| A comment in Windows-1252 was added to a UTF-8 file. At the next start every accented name changed, and lost its route and lock. | One byte that is not UTF-8 made the whole file Windows-1252. | A file that has both kinds is refused. |
| A plant of 0.5.0 had an SDP file in Windows-1252, and had been changed. After the upgrade its first file was a new plant. | The digest that stands for 0.5.0's was taken after the SDP had been decoded. | It is taken of the bytes as saved. |

**Cost.** A true Windows-1252 file is refused if two of its characters happen to spell one in UTF-8, as an accented capital before a curly quote does.
To decode each line by itself was dropped, since a comment may share a name's line.

**Tests.** `Load.RefusesAFileThatIsOnlyPartlyUtf8` and `Load.AnSdpFileIsTheSameHoweverItWasSaved`.
