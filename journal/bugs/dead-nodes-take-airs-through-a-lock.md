# A dead node's take aired through a lock or a cancel

Found on real processes by two models that tested locks and the history, and had written none of the code.

**How it showed.** A node died before a cue. The replicas were restarted in turn, and the destination was locked. The lock said that it had cancelled the take. The node then started on it.

**Cause.** A stopped take counted as possibly cut if it was due before the leader's process started. That [guess](lock-takes-off-unrecorded-cut.md) stood in for a fact that nothing recorded.

**Fix.** The guess is gone, from cancels, locks, adoptions and restores. A node starts on a stopped take only if it has been heard to cut. The settler now logs a cut that it cannot settle yet.
The old mark is no longer read, so a take that 0.7.0 had marked does not air either.

**What failed.** Only dropping the guess broke the drill `seed-1100055490`, in which the take had cut, behind one that kept missing.

**Cost.** Stored format 4. If a node and every replica lose power within about 0.3 s of a cut, and a lock comes before the node is back, the node starts on the earlier source.
The lock names that take as cancelled, and unconfirmed.

**Tests.** `registry.DeadNode.*`.

**What the fix broke.** A model that tested it showed that cost on real processes, where 0.7.0 resumed the take. A node now [notes its cuts on its own disk](../noting-aired-takes.md).
The time that is left open is that of the note's sync: `DeadNode.KnownIssue`.
