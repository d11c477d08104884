# `apply`, `drain` and saved salvos overlooked a take that a cut-off node had fired

Found by a model that tested the history and had written none of it.

**How it showed.** A cut-off node fired a take whose cancel it never heard. `apply` then removed that source without `--force`, and the output was black until the node was back.
On a locked output, a saved salvo was told that it "has these sources already", and its record said `done` for good.

**Cause.** Each reader of a timeline had its own idea of what might be on air. Admission and undo counted withdrawn takes. The check for removals, the judge of drains and the check of locks did not.

**Fix.** All five ask [`PossibleRoutes`](../what-may-be-playing.md).

**Cost.** A source in a cancelled take cannot be removed, nor its node drained, until the take's node has confirmed the cancel or has itself been removed.

**Tests.** `StrayOutput.*`, and `SavedSalvo.DoesNotPassALockWhoseNodeMayHaveFiredAWithdrawnTake`.
