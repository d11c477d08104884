# The lead went to a replica that heard every node too late

Found by a model that tested the core and had written none of it.

**How it showed.** One follower heard all nodes 0.7 s late, which did no harm. Then one node lost the other two replicas. The lead went to the slow follower and stayed, and 22 of 25 takes between healthy nodes were rejected.

**Cause.** [The rule for handing over](leader-alone-cannot-reach-a-node.md) compared silent nodes first, and late ones only on a tie. A take needs timely contact.

**Fix.** The lead goes only to a replica that has timely contact with every node that the leader has. It goes to one that has more such nodes, even if that one does not hear a node that the leader hears late. Each move lessens one count without raising the first, so the lead cannot go round.

**Test.** `OneHearsAllLate`, with that replica leading and following.
