# One far node kept the lead with a replica that had lost another

Found by a model that tested the core and had written none of it, just after [the rule was changed](lead-goes-to-replica-that-hears-all-late.md).
The second case showed only on the simulator, in one take of 30. Real processes rejected none of 60.

| How it showed | Cause | Fix |
|---|---|---|
| With one node 0.3 s from every replica, a leader that alone lost another node kept the lead, and rejected every take to that one. | The follower's faint nodes (0.75 s) had to be among those that the leader had lost (1 s). The far node lay between the two. | Replicas also report the nodes that they have lost, and those must be among the leader's faint ones. |
| A leader 0.38 s from one node rejected some of its takes for good, though the followers heard it at once. | The leader had to be out of contact for 2 s without a break. | A node that it has lost counts until it is no longer faint. |

The lead still cannot go round. It moves for a node that the follower hears in good time, or at all, and the way back is closed by that same node.

**Cost.** One more list in a replica's report. A node that the leader always hears 0.75 to 1 s late may be given up for one that it has lost.

**Tests.** `PartlyCutOff.AFarNodeDoesNotStopTheHandOver` and `ALeaderWhoseContactWithANodeComesAndGoesHandsOver`. Both failed without the fixes.
