# After a restart that needed a recovery, an output was `unheard` before it existed

Found by a model that tested the operator's tools on real processes.

**How it showed.** One replica's machine was lost, and the plant was restarted with another file and recovered. An added output was `unheard` from the stop, and a moved one twice.

**Cause.** Only the recovering replica knew what the file had changed. The other got a snapshot, listed the new file's outputs for the old file's silence, and all copied its lines.

**Fix.** For 15 s after such a snapshot, a replica lists nothing for a silence that began under another file, if that node is back. It copies the lines of the replica that knows. If none come, it lists the present outputs, since a silence must not go unlisted.

**Wrong guess.** Comparing the catalogs before and after the snapshot did nothing. A replica that has had no quorum since its start need not have applied the entry with the old one.

**Test.** `OtherFile.NoSurvivorOfARecoveryHasOutagesOfOutputsToCome` failed before.

**Still open.** What a replica knows of the change, and that it awaits copies, are only in memory. If either survivor restarts at once after the recovery, the false lines are back. If it is the recovering one, the `removed` lines are lost too. A restart 5 s later did no harm. No fix was tried: `OtherFile.KnownIssueARestartJustAfterARecoveryHasOutagesOfOutputsToCome`.
