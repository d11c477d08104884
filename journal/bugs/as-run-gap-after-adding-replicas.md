# A clean restart from one replica to three leaves `missing`

Found by a model that tested the operator's tools on real processes.

**How it showed.** The plant was stopped cleanly, and started with two more replicas. The stop stayed `missing` on all three.

**Cause.** A time is a rest only if most of the present replicas have files that noted the stop.

**Fix.** Two new replicas looked like two that had served and lost their files. A clean stop now notes who the replicas were, and most of those must lack the time. Each new one must be heard, since it may cover it. Test: `GrownLog`.
