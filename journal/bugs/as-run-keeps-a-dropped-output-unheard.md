# A dead node's former output was `unheard` in every later export

Found by a model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** A restart dropped the output with most replicas, and so needed `fabric recover`. Or an earlier build had made the restart. Or the restart moved the output, which started with no route.

**Cause.** Only a `removed` or `started` line ended the silence. A recovery changes the file with no entry in the log, and a move gave no `removed`.

**Fix.** Both now give `removed`. A recovery's lines wait until the replica is in service, since its epoch may be given up. For files that lack the line, a question reasons back from the present plant. If that lacks the output on that node, and the log is whole since the period began and has no removal, it had already left, provided that a gap or another node's start since the last word shows that there may have been a restart.

**Wrong guess.** That such a restart always leaves a gap. One of under 2 s does not.

**Without the line,** nothing said in which gap it left, so it was `unheard` until the latest. A [roll](../nodes-journal.md#rolls) now says so.

**Tests.** `OtherFile.ARecoveryLogsWhatItDrops`, `AnIdleOutputThatItMovesOffADeadNodeIsInNoLaterOutage`, `UnderWay.ARestartThatLeftNoGap` and `DroppedUnseen`.
