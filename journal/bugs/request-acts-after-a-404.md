# A request could act after a 404, or after its 2.5 s

Both were admitted by earlier pages, and shown on real processes by a model that tested the log and had written none of it.

**How it showed.** A follower that could not hear a node said 404 of a take that the node held, and the take cut. A cancel that had waited 2.2 s in a frozen follower stopped a salvo that was sent 4 s after it.

**Cause.** A replica [wrote off](look-up-misses-a-killed-process-request.md) a node that it alone could not hear. Cancels, IS-05 activations, drains and changes to the plant
[got a fresh 2.5 s](request-taken-up-long-after-504.md) after their first check.

**Fix.** Each replica's report now answers for the nodes that it hears, as well as for itself. Every request carries its age. Judging a change to a large plant can take longer than a
request lives, so that time is excused, but only while the replica stays in touch. It reports that it is judging, and the others then answer 504 and not 404.

**Cost.** A change is refused with 503 if its replica was frozen for a second, or lost its quorum, while judging it, and it is over 2.5 s old by then.

**Tests.** `registry.LateRequests`: `NoLookUpMissesWhatANodeHoldsThatOnlyOtherReplicasHear`, `AChangeThatIsSlowToJudge...` and `NotAfterItsReplicaWasFrozenWhileJudgingIt`. `editions.Lagging.ARequestOfAnyKind...`.
