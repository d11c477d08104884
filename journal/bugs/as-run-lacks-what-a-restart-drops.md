# An output that a restart dropped played on for ever, by the as-run log

Found by a model that tested the operator's tools, and had written none of them.

**How it showed.** The plant was started with a file that lacked one routed destination, and another's source. Neither had any line.

**Cause.** `unheard` was entered for what the new plant routes, and only `apply` gave `removed`.

**Fix.** The entry that changes the file gives `removed` for each output that it leaves with no source, and those are among the `unheard`.

**Test.** `OtherFile.TheAsRunLogHasTheEndOfWhatItDrops`.
