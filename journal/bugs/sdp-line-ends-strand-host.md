# An SDP file's line ends or encoding changed which plant it was

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** One host had the file with CRLF and another with LF, and that host never joined. With a file in Windows-1252, `apply` failed
without naming the cause.

**Cause.** The plant's digest covered an SDP file's bytes, and those went into JSON undecoded.

**Fix.** An SDP file is decoded as the plant file is, and its digest leaves out a byte order mark, line ends and blank lines. An edition that was
stored with the digest of the bytes still resumes, and applying its file again changes nothing. At first that made an empty edition.

**Cost.** None.

**Test.** `Load.AnSdpFileIsTheSameHoweverItWasSaved` in `plant_test`, and `Apply.AFileThatWasStoredByItsBytesIsNoChange` in `editions_test`.
