# On old disks, a bare undo switched another output

Found by a model that tested the fixes for nodes whose state is not known, and had written none of them.

**How it showed.** The replicas came back on disks that lacked a user's last salvo. `fabric undo` undid the one before, on a live output, with exit 0.

**Cause.** It asked whether there had been a recovery, and not whether one was due.

**Fix.** While a node plays routes that the log has lost, an undo must name its salvo.

**Test.** `GoneBack.ABareUndoDoesNotTakeAnOlderSalvoForTheLast`.

## From the same tester

**On such disks a lock stopped an all-or-nothing cue, but an estranged node cut its part.** The lock asked only about its own destination's node. It is now rejected until the recovery,
as a lock at that node is. The test is `GoneBack.ALockSplitsNoCue*`.

**Open: while a node is away since a recovery, a fire or undo that would be rejected gets 504.** 0.7.0 rejected it (`UnadoptedNode.KnownIssue`). The registry cannot mend that alone. If the log has lost
a save and its fire, the resend of that fire is the same request, in the same state, as a fire of a name that was never saved, and the node will cut it. Only a client that says that its id is new could tell them apart.
