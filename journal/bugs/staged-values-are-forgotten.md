# A node forgets staged IS-05 values

Found by a model that read the manual's limits, and shown by another. This is **open**.

**How it shows.** A PATCH with no activation is answered 200. After a restart or a hand-over, `staged` shows the active values, so a bare activation connects the old sender.

**Cause.** Only activations are stored.

**A fix, not yet tried.** Pass them on in a hand-over, and write them to the node's disk or the log before answering. Staging would then wait for a disk or a quorum.

**Test.** `Claims.test_known_issue_a_restart_forgets_what_is_staged` in `nmos_node.Claims` is expected to fail.
