# `up` never started the successor of a dead replica

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The replica had been alone on its host, and was replaced by another there. `apply` exited with 8, and two voters were left.

**Cause.** `up` learnt of editions only from the file that its processes write.

**Fix.** It also takes a later edition from a replica that has a quorum.

**Cost.** It asks twice a second while none of its processes runs.

**Test.** `ComingBack.test_up_starts_the_successor_of_its_only_process` in `tests/app/launch/several_hosts.py`.
