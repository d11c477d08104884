# A live output could not be switched while the leader alone could not reach its node

Found by a model that tested the core and had written none of the code.

**How it showed.** Every take was rejected for as long as the fault lasted, while the followers showed the output `live`.

**Cause.** Takes need the leader's own contact with the node, and nothing moved the lead for that.

**Fix.** The leader hands over to a replica that has, for 2 s, heard every node that it hears and more. It does not hand over for a slow disk to one
that hears fewer.

**What is left.** Takes are rejected for the first 5 s. If no replica hears every node, some node's takes are rejected until one does
(`registry.PartlyCutOff.KnownIssue*`). Accepting them on another replica's word would be easy, since every replica pushes. But the leader hears
of misses and confirms withdrawals only at first hand, so such a take that missed would be acknowledged and never cut, and could not be cancelled with certainty.
The refusal is the lesser harm. A cure needs followers to pass on whole reports, with proof of their age, and that was not built.

**Tests.** `registry.PartlyCutOff.*`.

**What a second model found.** It tested this fix, and had written none of it. The lead was offered for ever to a follower with a slow disk. Each is
now tried in turn, every 10 s at most. And a leader whose contact is 0.5 to 1 s late each way rejected takes and kept the lead, since replicas
reported a node only after 2 s of silence.

**The second fix.** Replicas also report the nodes whose last proof of contact is over 0.75 s old. A leader that has been out of contact (1 s) with a node for 2 s
hands over to one that does not report it, and hears the rest as well. The gap between the two measures keeps the lead from going round for a node that is late to all.
A leader with a slow disk does not hand over to one that hears a node late, or the lead would come back. Contact that comes and goes was
[mended later](far-node-stops-the-hand-over.md).
