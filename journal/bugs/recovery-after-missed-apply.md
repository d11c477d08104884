# A forced recovery on a replica that had missed a change broke the plant

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** In three ways. The next `apply` made a second edition 1, and cut every node off. Takes to a node that had lost a destination never
fired. An output on an added source was switched back.

**Cause.** The replica neither took up nor noticed the later edition that the nodes reported.

**Fix.** A replica that hears a process on a later edition fetches it, and takes it up (`registry/core/replica_gleaning.cpp`). Only committed editions
are ever run, so that is safe unless a restart or a recovery has since done without it, which the edition's time shows.

**Cost.** A recovery may answer 503 for up to 7 s. Hosts on an edition that nobody heard of before the recovery restart when they return.

**Test.** `ForcedRecovery.KeepsASourceThatMissedChangesAdded`, `TakesCutAfterAMissedRemoval` and `TheNextChangeFollowsTheMissedOne` in
`editions_test`.
