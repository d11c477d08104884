# A salvo can split when one of its nodes restarts or steps (open)

The seeded search found both cases. Each was traced, and neither is fixed. Every destination still cuts whole, and the record gives its frame.

**Seed 122057434.** The salvo's frame passed, and its route to one destination changed nothing there, since an earlier take had the same source. That node
was killed before it had reported. It restarted on a later take, which a lock then withdrew, so this one was given a new frame to put its source back.
The output was right on the salvo's frame, and the record names only the later one. The registry cannot know that it had fired. The judge calls this a split,
and it was left as strict as it is.

**Seed 122061866.** The leader's disk was slow, so the whole salvo missed, and missed its new frame too. One node's clock had stepped back 2 s meanwhile.
The second time, that node's take was given one frame and the other node's takes another, 19 frames later. The leader waits only 120 ms for every node's
word of a miss, and we infer that the stepped node's came apart from the other's. Waiting longer would let one troubled node hold up all the rest, and was not tried.

**Tests.** `drills.KnownIssue.seed-122057434` and `drills.KnownIssue.seed-122061866`.
