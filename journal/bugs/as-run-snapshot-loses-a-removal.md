# A replica that caught up by snapshot lacked `removed`

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** A replica restarted quickly over an `apply` and a restore. It never had the line, and did not say `missing`.

**Cause.** It vouched for its absence because the snapshot had every take. A snapshot does not say what an edition removed.

**Fix.** A snapshot with an edition whose entry the replica never applied leaves a gap, which it fills from the others.

**Test.** `MissedEdition.ASnapshotHidesNoRemoval` and `ASnapshotHidesNoRemovalFromADeadNode`. The first tests passed without the fix, since their rig keeps no as-run file through a restart.
