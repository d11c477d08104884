# A new host with a quorum of its own forms a second plant

Found by a model that read the manual's limits, and shown by another. This is **open**.

**How it shows.** An empty machine with all the replicas and a router starts on an edited file, while the rest of the plant is out of reach. It accepts changes, and never joins the rest.

The manual said that most replicas were enough. They are not, since empty replicas wait for every other:
`test_so_does_an_empty_one_with_most_replicas_and_a_router` passes.

**Cause.** It takes the file for a new plant's, and stops asking once a quorum confirms that.

**A fix, not yet tried.** Go on asking until every process of the file has been heard. By then both plants may have accepted changes, and one's must be given up.

**Test.** `test_known_issue_an_empty_one_with_all_replicas_and_a_router_never_joins` in `launch.SeveralHosts.MissedChange` is expected to fail.
