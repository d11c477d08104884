# `drain` passed the only replica that a node could reach, if another was asked

Found by a model that tested the fixes and had written none of them.

**How it showed.** A node was cut off from both followers. Asked of a follower, the leader's drain exited with 0, and every take to that node was then rejected.

**Cause.** A replica judged by whom it heard itself, so it took the node for dead.

**Fix.** Each replica reports the nodes that it does not hear. A node counts as running while any replica hears it.

**Test.** `diagnosis.Draining.SoDoesAReplicaThatThisNodeIsCutOffFrom`.
