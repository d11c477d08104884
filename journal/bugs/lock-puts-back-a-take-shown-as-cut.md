# A lock took off air a take that had been shown as `cut`

Found by a model that checked a record of requests against the promises, and had written none of the code.

**How it showed.** A node had lost contact with the leader only. The followers showed its take as `cut` and `live` for 3 s. A lock then withdrew the
take, and the locked output was put back.

**Cause.** Every replica shows its own evidence, but only the leader's decided a closing take.

**Fix.** Before it withdraws a take whose frame has passed, a leader that lacks the node's word asks the other replicas. It also asks while a silent
node has takes due, so such a cut is on record in about a second. A cut that only a replica which is now down had heard of is still not known.

**Cost.** A new message between replicas. Such a lock or cancel is answered a round trip later, or 250 ms later if a replica is down too.

**Tests.** `registry.LeaderCutOff.*`.
