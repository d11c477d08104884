# A power cut just after `apply` was answered left the plant black

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** One host then started with the applied file, and the others with the old one. There was never a quorum.

**Cause.** The answer went out before any host had written `DIR/edition`. So nothing told that host that its file was an edition of this plant, and it
took it for another. The other replicas waited for it, as they must after a power cut.

**Fix.** A replica answers, a resend too, only once it has kept the edition. Any other host finds it there, as after a missed change.

**What failed.** A replica that the change removes waited for the edition without limit, and so never answered while its vote was needed. It now waits 2 s.

**Cost.** `apply` waits for one more write to disk.

**Rejected.** Reading the replica's log at the start: the host with the edited file may be the one whose log lacks the entry.

**Test.** `Commands.test_a_change_is_accepted_only_once_a_folder_has_kept_it` and
`test_a_replica_that_a_change_removes_answers_though_its_vote_is_still_needed` in `tests/app/launch/several_hosts.py`.
