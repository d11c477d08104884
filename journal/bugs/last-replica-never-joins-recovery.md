# After a recovery from an empty disk, the last replica never joined

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The first of the others to return joined. The second stayed a stranger, so the registry could not spare a replica.

**Cause.** The recovery drew a new lineage, and overrode other lineages only while its leader was alone.

**Fix.** An empty disk takes the lineage that the nodes report, so the other logs are simply of an earlier epoch. For when no node remembers it, the
leader of a later epoch also overrides another lineage while it has a quorum.

**Cost.** A disk from another life of the plant is now emptied if it meets a working registry that was recovered or restored later than it.
If no node remembered the lineage, and the whole registry restarts before the last replica is back, it waits for that one's folder to be moved
away, or for another recovery.

**Test.** `RecoveryFromAnEmptyDisk.*` in `editions_test`.

**What went wrong on the way.** Letting any majority of replicas override, with no leader, was considered and dropped: two old disks would then
destroy the one true log when a plant goes from one replica to three.
