# A plant with no `name` settled on two, and so on two sets of NMOS ids

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Hosts had the file under different names, or one had a new disk. Each replica then listed other ids, for good.

**Cause.** The name was in no digest and not in the log, so each replica confirmed its own, and a host mostly heard its own replica first.

**Fix.** The first entry that a leader makes on a file holds its name. Replicas confirm only that one, and a host with another starts again once.

**Rejected.** An entry of its own, which would have moved the timing of every simulated run. Believing only the leader: a change of leader splits it again.

**Tests.** `editions.OtherFile.AReplicaThatHasItUnderAnotherNameConfirmsThePlants`, and, though the bug showed there only by chance,
`Names.test_hosts_that_have_the_file_under_different_names_settle_on_one` in `tests/app/launch/several_hosts.py`.
