# With every disk old, a node's restart dropped its route and its lock

The journal [admitted this](../gone-back.md). A model that tested the store, and had written none of it, showed it on real processes.

**How it showed.** The replicas came back on old disks, and refused the node's takes. The node then restarted, aired its old route, and took another user's take through a confirmed lock.

**Cause.** Until somebody ran `fabric recover`, the node's memory was the only copy.

**Fix.** The leader copies an estranged node's holdings into its log at once, by the entry that adopts a node. The node stays estranged until a recovery or its restart.

**Rejected.** Recovering automatically: a new epoch sets every other log aside, and the right disks may yet be found.

**Left.** If the node restarts before any leader has heard it, no disk and no process has the change.

**Test.** `GoneBack.ANodeThatThenRestartsKeepsItsRouteItsLockAndItsCue`.
