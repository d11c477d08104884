# A live output could not be switched while the leader alone could not reach its node

Found by a model that tested the core and had written none of the code.

**How it showed.** Every take was rejected for as long as the fault lasted, while the followers showed the output `live`.

**Cause.** Takes need the leader's own contact with the node, and nothing moved the lead for that.

**Fix.** The leader hands over to a replica that has, for 2 s, heard every node that it hears and more. It does not hand over for a slow disk to one
that hears fewer.

**What is left.** Takes are rejected for the first 5 s. If no replica hears every node, some node's takes are rejected until one does
(`registry.PartlyCutOff.KnownIssue*`). That would need the leader to reschedule and settle takes on another replica's word, which was not tried.

**Tests.** `registry.PartlyCutOff.*`.

**What a second model found.** It tested this fix, and had written none of it. The lead was offered for ever to a follower with a slow disk. Each is
now tried in turn, every 10 s at most. And a leader whose contact is 0.5 to 1 s late each way rejects takes and keeps the lead. That is open: replicas
report a node only after 2 s of silence, and with two measures the lead would go round for a node that is late to all.
