# A take was refused for no contact with a node that was reporting

**How it showed.** The seeded search: two replicas lost their disks, and the third had missed some editions. For 5 s takes were refused because "the registry has no contact with its node".
The refusal was right, but its cause sent the operator to look at a sound network.

**Cause.** Reports of a later edition are not taken as evidence, so the node seemed silent until the registry had fetched that edition.

**Fix.** The refusal says that the node plays routes which the registry has lost, and names `fabric recover`.

**Test.** `drills.seed-2100000022428`.
