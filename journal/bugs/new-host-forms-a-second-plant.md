# A new host with a quorum of its own forms a second plant

Found by a model that read the manual's limits, and shown by another. The fix below left out a host that has a node, and [has been replaced](../starting-unattended.md).

**How it shows.** An empty machine with all the replicas and a router starts on an edited file, while the rest of the plant is out of reach. It accepts changes, and never joins the rest.

The manual said that most replicas were enough. They are not, since empty replicas wait for every other:
`test_so_does_an_empty_one_with_most_replicas_and_a_router` passes.

**Cause.** It takes the file for a new plant's, and stops asking once a quorum confirms that.

**Fix.** A replica calls itself `untried` while it runs a first edition, has heard no node, and its host has never joined a plant. Its quorum then
counts for nothing with a host that has run its file. So its own host goes on asking, and moves to the plant's edition, and no other gives that edition
up. Its log is kept, and locks follow their names. Nodes that have played on need `fabric recover`, as after any loss of every disk.

**What failed.** With only that, the host moved and its registry never served: the log had been active since the edition was made, which is how a
replica tells that a restart has ended an edition. That rule now spares a host that has never joined a plant, if its log is on one of the plant's later files.

That exception at first held only for a log with no epoch. So if a backup was restored on the new host before the rest returned, it moved and then never served.
A model that tested the operator's tools found that. The epoch no longer matters, and `test_so_it_does_after_a_restore` shows it.

**Cost.** A field in `/api/v1/admin/plant/lineage`. Every host that joins a plant now writes `DIR/edition.since`.

**What is left.** With a node of its own, the host may be on air. It then looks just like a plant that was started afresh from empty folders, to which an
old host returns, and that plant must not be restarted on the old host's edition. Counting only nodes on other hosts was considered, and dropped for that reason.
So was asking whether the old host is still on air: then both sides are, and either move would stop outputs that nobody asked to stop.

**Tests.** In `launch.SeveralHosts.MissedChange`, `test_so_does_an_empty_one_with_all_replicas_and_a_router` and
`test_so_it_does_if_the_rest_has_played_on_out_of_reach`. `test_known_issue_one_that_has_a_node_too_never_joins` is expected to fail.
