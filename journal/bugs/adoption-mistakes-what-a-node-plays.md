# A forced recovery mistook why a node plays what it does

Adoption now [copies timelines](../copying-timelines.md), which also closed the two that this page leaves open.

All five were found by a model that tested the core and had written none of it.

| How it showed | Cause | Fix |
|---|---|---|
| An acknowledged cue that missed its frame while there was no quorum never cut, and its salvo was split. | A node that was ahead had every take dropped that was due before its report. | A take stays if its node says that it has yet to cut. So do those behind it that play. |
| A locked output stayed for good on a take that the lock had stopped, and that its node had fired while cut off. | Only the adoption of a returning node allowed for withdrawals and put-backs. | Both kinds of adoption share `to_adopt`. |
| A returning node was switched back when the operator repeated a lost cancel. | Any due withdrawal of the source that it played was taken to have cut. A report is silent alike on a take that has cut and on one that the node lacks. | The leader first asks such a node which takes it holds. |
| A returning node aired a source that it had never played, after a cancel of a cue that a lost lock had stopped. | The same. | The same. |
| A lost cue that cut just as the recovery ran was switched back after four frames. | The node's last report was adopted. The node then found itself astray, and was put back. | If an adopted destination goes astray, with nothing stopped or changed on it since, it is adopted again. The same holds after a node's return. |

**Wrong guesses.** Leaving a timeline alone whenever it explains what the node plays would have cut again the takes that lost entries had settled.
A fresher report would only have narrowed the last race, since a lost cue can fire until the node has its new timeline.

**Limit.** Only the replica that adopted a destination knows to adopt it again. If it loses the lead in that moment, the output is put back.

**Cost.** Two fields in `AdoptEntry`, and three in the messages about holdings. A returning node with a withdrawn take waits one more report for its routes.

**Tests.** `RecoveryAfterAFault.*`, and in `RecoveryWithoutANode`: `NorIfALostCancelIsRepeated`, `NorIfWhatALostLockHadStoppedIsCancelled` and
`ItCutsAMissedTakeBesideALostOneOfAnotherLevel`. All failed without the fixes.

## What keeping missed takes broke

Both were found by a model that tested recoveries and had written none of them.

**A restore cut a locked output that it said it left,** to an override that had missed its frame with no quorum. The kept take counted as what the output played.
A restore now keeps no missed take when it adopts, as before. `RecoveryAfterAFault.ARestoreDoesNotCutALockedOutputToAMissedTake` failed without that.
On a replica that lacks no entry nothing is adopted, so the take still counts. That is older, and open: dropping it on a report that may be stale
could switch a locked output back. The `KnownIssueNorDoes*` beside that test shows it.

**A missed take overwrites a later, lost breakaway (open).** It is kept whole, and only this log's later takes shield their levels from it. A report does not say
whether a lost take cut before the missed frame or after it, and dropping the take would split its salvo again. No fix was tried.
`RecoveryAfterAFault.KnownIssueAMissedTake*` is expected to fail.
