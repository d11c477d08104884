# A node forgot staged IS-05 values

Found by a model that read the manual's limits, and shown by another.

**How it showed.** A PATCH with no activation was answered 200. After a restart or a hand-over, `staged` showed the active values, so a bare activation connected the old sender.

**Cause.** Only activations were stored.

**Fix.** The node writes them to its own disk before it answers, and its next run reads them at its first request. Each notes the activation that it followed, so a later
one voids it even before the file is written again. At first it never was, and a model that tested the fix brought an old value back by having a lock stop the activation. A restore then voided values that `/staged` still showed, as a third model found. The note is now of the salvo's id, which a restore keeps, and is renewed if the last activation changes under the values. The log was not used, since a node that is cut off can stage.

**Cost.** Staging waits for the disk, for 2 s at most. If the disk fails, the PATCH still succeeds, and the node's log says so.

**Tests.** `test_a_restart_keeps_what_is_staged_until_an_activation_replaces_it` and the two after it in `nmos_node.Claims`, and `test_what_is_staged_meanwhile_is_handed_over` in `nmos_node.HandOvers`.
