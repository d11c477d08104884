# A node under a supervisor never found the edition that it had missed

Found by a model that was writing checks and had written none of the code.

**How it showed.** The node started on the edited file while nobody answered, and stayed a stranger for good.

**Cause.** A process left the asking to `up` whenever it had a parent-death signal, which other supervisors set too.

**Fix.** It does so only if `up` also holds its folder.

**Test.** `MissedChange.test_so_does_one_that_ends_with_its_supervisor` in `tests/app/launch/several_hosts.py`.
