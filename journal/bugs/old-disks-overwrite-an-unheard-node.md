# A registry from old disks overwrote a node that it had not heard

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** The replicas came back from old copies while a node's messages to them were lost, and one of its outputs was locked. That went back to its old source, another lost its lock, and `recover` was refused.

**Cause.** Only a report shows a [lost history](../gone-back.md), but pushes went to nodes that had sent none. A node takes any later revision, and its sitting with it, so the evidence was gone.
A node whose sitting was later than the log's last was also caught up, before the leader had opened one above it.

**Fix.** A replica pushes only to a node that it has heard, and whose last report fits its log.

**Cost.** A replica that has just started pushes nothing to a node until that reports. If it can reach the node but never hears it, a cancel or lock does not get there through it.

**Test.** `registry.GoneBack.ANodeThatHearsButHasYetToBeHeardIsGivenNothing`.
