# The as-run log's `unheard` and `heard` lines were false, or lacking

Found by three models that tested the log on real processes, and had written none of it.

| How it showed | Cause |
|---|---|
| A power cut of 3 s to a node and two replicas left no line. Nor did a node's restart, on a replica that stalled meanwhile. | A restart after 3 s was left to a gap, which began only after about 4 s. |
| A replica that could not hear a node said that it came back without a restart, and never got its `started`. | Only a replica's own absences were copied. |
| Each start of a replica entered a dead node again, at that time. | Who was silent was only in memory. |
| A replica that was cut off with a node said `unheard`, and never `heard`. | It copied the first with its gap, and the second fell just after. |

**Fix.** [Each node has an account](../as-run-accounts.md), which replicas merge. That page has the costs.

**Tests.** `TroubledLog`, `CopiedAccounts`, `KeptLog.HasAShortPowerCutToANodeAndTwoReplicas` and `KeptLog.AReplicaThatStartsEntersNoDeadNodeAgain`.
