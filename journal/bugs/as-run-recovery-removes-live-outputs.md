# A recovery logged `removed` of outputs that played

Found by a model that tested the operator's tools on real processes.

**How it showed.** A replica missed an `apply`, and was later recovered alone. What the `apply` had moved or dropped got a second `removed`, at the time of the recovery. So did an output whose old source had been dropped, and that line hid its real outage from later exports.

**Cause.** A recovery makes a catalog entry whenever its log's catalog is not the running plant's, and every catalog entry was taken for a restart.

**Fix.** A restart begins at the first edition, so a catalog entry of a later one removes nothing. Nor does a recovery while a node has routes under this file, since a registry has served the file already. The lines of the real change are copied from the other replicas, if those still have them. If not, [an outage can lack its end](as-run-outage-outlasts-a-lost-change.md), which this fix caused.

**Tests.** Both of `MissedChange` failed before.

**If every replica returns from a disk that is older than a restart,** the leader makes an ordinary catalog entry. Its removals are not shown, since the [roll](../nodes-journal.md#rolls) before it is of the same plant.
