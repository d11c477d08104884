# An undo after a restore or a recovery switched another output

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** `fabric undo` passed over the restore, or over a salvo that a recovery had adopted, and undid the user's salvo before it.

**Cause.** Neither was noted as its user's last.

**Fix.** A restore is its user's last salvo. A new epoch forgets everybody's earlier one, so an undo of those must name its salvo.

Noting adopted salvos as the last would not do. A salvo that a colleague has since replaced is on no node, and nor is one whose node is away, so the undo would still pass over those.

**Tests.** `editions.RestoreOfTwoSites.IsItsSendersLastSalvo`, `ForcedRecovery.AnUndoDoesNotPassOverASalvoThatTheLogHadLost`.
