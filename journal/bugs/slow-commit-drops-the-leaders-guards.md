# A commit of over 2 s made the leader forget an entry that it still committed

Found by two models that tested the log and the record, and had written none of the code.

**How it showed.** With the followers' disks stalled for a few seconds, a take cut through a confirmed lock. A take named a source that an
`apply` had just removed, and its node then accepted no routes at all. A take to a removed destination aborted the leader.

**Cause.** The log called a proposal's fate unknown after 2 s, and the leader then released what guarded it: the lock under way, the hold behind a
plant change, and the routes' capacity. Later takes were planned without the entry, and stored behind it. The same request could also be proposed twice.

**Fix.** A proposal has no timeout. The leader's guards end when the entry is applied or the lead is lost, and a replica that leads takes no
edition from outside its log. A new leader fails any stored take that names a removed source, so a folder that holds one plays again.
Requests behind a stalled lock or plant change now wait for it, and end `unknown` after 2.5 s.

**Tests.** `editions.SlowCommit.*`. Only the tester's script has shown the abort itself, and that it is gone.

**A wrong guess.** The first tests sent their take 1 s into a stall of 4 s, and passed on the old code: the request was proposed a second time,
which renewed the guards until 4 s.
