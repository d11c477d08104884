# Tally went dark when every replica restarted

Found by a model that tested panels and compressed pictures and had written neither.

**How it showed.** After a sole replica or all three were killed, the displays had dark lamps for a source that the mixer had last set red.

**Cause.** Lamps were kept only in the replicas' memory.

| Option | |
|---|---|
| Light a lamp when its entry is applied | Each lamp would wait for a disk, and none would change without a quorum. |
| Let the nodes hold the lamps | A power cut loses them. |
| A file beside each replica's log | A second store, to be kept sound through full, old and empty disks. |
| **Light it at once, and copy it to the log afterwards** | At most ten entries a second, of 256 lamps each, and none for a repeat. They count as no revision. |

**What cannot be known.** The mixer may cut while the replicas are down, or in the 100 ms before, and TSL has no way to ask it. So a lamp that only the
log vouches for is marked as remembered, and shown at half brightness. TSL has no value for "unknown", so a dark lamp carries no mark.

**Tests.** `Gallery.LampsOutlast*` and the tests that follow them.
