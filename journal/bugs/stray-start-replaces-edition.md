# One start with a draft file replaced the edition of a running plant

Found by a model that tested the fixes and had written none of them.

**How it showed.** A dead node was started once with an edited file, and ignored. Every later `--as-kept` start and hand-over on that host ran the
draft. A lone replica opened its log with it, and lost a destination with its route and lock.

**Cause.** The fix of [stale-edition-drops-route-and-lock](stale-edition-drops-route-and-lock.md) made any process on a first edition replace `DIR/edition`.

**Fix.** It is replaced once a quorum confirms the new file. Only a replica on the host of most replicas replaces it at once, and only if no process
still runs the kept edition, which a lock in `DIR/edition.users` tells.

**Cost.** Elsewhere, `--as-kept` gives the former edition until a quorum has answered, which each process asks four times a second.

**Test.** `Restarts.test_a_stray_start_with_a_draft_leaves_the_folder_its_edition` in `tests/app/launch/several_hosts.py`.

**What was weighed.** Waiting for a quorum in every case would bring the earlier bug back for a plant that is stopped just after its restart.
