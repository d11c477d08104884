# A cancel's 409 listed as `accepted` a route that never cut

Found by a model that checked a record of requests against the promises, and had written none of the code.

**How it showed.** One node of a salvo was paused over its frame, the salvo was cancelled, and the followers' disks stalled. The 409 listed that node's
route as `accepted`, which means that it has cut. It ended `cancelled`.

**Cause.** The cancel was refused because another route had cut, before anything looked at the take that was still undecided.

**Fix.** While any take of the salvo is closing, the answer is `unknown`.

**Test.** `registry.FailingDisks.ACancelIsNotRefusedWhileOneOfItsTakesIsUndecided`.
