# A lock stopped only part of a cue that a copy had brought back

**How it showed.** The seeded search: a cue that required all was lost with two disks. One of its nodes stayed cut off through the recovery, and was then locked. The other node's take cut
and stayed. 0.8.0 does the same.

**Cause.** Adopting a node notes which takes the absent nodes should hold, so that a lock there can stop the whole salvo. It skipped a salvo that the history knew. If the replicas had made a quorum
before the recovery, the leader had already copied the heading from the estranged node, when no node awaited adoption and there was nothing to note.

**Fix.** A route that is still blank is noted, whether or not its salvo is known. Entries say so with `notes_copied`, so older logs replay as they did.

**Test.** `drills.seed-2100000043376`.
