# A cut that only a dead replica had heard of was put back

Found by a model while it fixed related faults, and then shown in the simulator.

**How it showed.** A node's reports reached one follower alone, which showed a take as cut and then died. A lock put the old source back.

**Cause.** The leader withdraws a stopped take once its node is silent and no replica says that it has cut. It took a replica's silence for a no.

**Fix.** It withdraws a take that was due only if every replica that was up then has answered, and has not restarted since. Otherwise the take stays
`closing` until its node speaks: it stands if it had cut, and never cuts if it had not.

**Cost.** With both the node and a replica just lost, the lock's answer takes 2.5 s and says `unconfirmed`.

**Rejected.** Showing a cut only once a majority has heard of it would delay every cut's display.

**What a second model found.** It tested that fix, and had written none of it. Leaving the take to its node let the rest of an all-or-nothing salvo
settle, and so split it. Such a salvo is withdrawn whole as before, even if the dead replica had shown a cut: its other outputs cannot wait for hours,
and the manual says that such a salvo may be put back.

**Tests.** `registry.LeaderCutOff.ALockKeepsACutThatOnlyADeadReplicaHeardOf`.
