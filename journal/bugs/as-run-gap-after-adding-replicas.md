# A clean restart from one replica to three leaves `missing`

Found by a model that tested the operator's tools on real processes.

**How it showed.** The plant was stopped cleanly, and started with two more replicas. The stop stayed `missing` on all three.

**Cause.** A time is a rest only if most of the present replicas have files that noted the stop.

**Still open.** No fix was tried. The as-run file does not say who the replicas were, so two new ones look like two that served and then lost their files, where `missing` is right. `GrownLog.KnownIssueFromOneReplicaToThreeLeavesAGap` shows it.
