# An outage has no end if the replicas that saw it end are lost

Found by a model that tested the latest fixes on real processes.

**How it showed.** A replica missed a change, and was recovered after the others had lost their disks. Outputs that the change had dropped or left idle were `marked` in exports that began up to about a minute later. An idle one on a dead node was still `unheard` after 70 s, and by the code is until that node returns.

**Cause.** It came with [the fix for false `removed` lines](as-run-recovery-removes-live-outputs.md). Such a recovery now logs no removals, and trusts to copies of the real ones. Here there are none, and nothing else ends these outages.

**Fix.** The recovering replica cannot tell whether the others will return with their lines, and its own would have the wrong time and old sources. So it files a [roll](../nodes-journal.md#rolls), which ends the outages and claims no time for the removal. Tests: `LostChange`.
