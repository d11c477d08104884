# Saving a salvo again rebinds its spares (open)

Found by a model that tested the clients, and had written none of them.

**How it shows.** A saved salvo names a spare, which is later given another stream. Firing it is rightly refused. But after an edit of any other row, it airs the new stream.

**Cause.** Each save notes the streams that all spares have then. The request has only names, so an edit looks the same as choosing that spare afresh.

**Left to try.** Keeping the earlier streams would leave no way to save the new one under that name. The request must say which rows were chosen afresh, and the entry must store that. No fix was tried.

**Test.** `registry.SpareStreams.KnownIssue*` is expected to fail.
