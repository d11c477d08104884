# On old disks, a bare undo switched another output

Found by a model that tested the fixes for nodes whose state is not known, and had written none of them.

**How it showed.** The replicas came back on disks that lacked a user's last salvo. `fabric undo` undid the one before, on a live output, with exit 0.

**Cause.** It asked whether there had been a recovery, and not whether one was due.

**Fix.** While a node plays routes that the log has lost, an undo must name its salvo.

**Test.** `GoneBack.ABareUndoDoesNotTakeAnOlderSalvoForTheLast`.

## Open, from the same tester

| How it shows | Cause | Test |
|---|---|---|
| On such disks a lock stops an all-or-nothing cue, but an estranged node cuts its part. | The lock asks only about its own destination's node. | `GoneBack.KnownIssueALockSplits*` |
| While a node is away since a recovery, a fire or undo that would be rejected gets 504. 0.7.0 rejected it. | With no routes, it could be the resend of any lost salvo. | `UnadoptedNode.KnownIssue` |
