# An unused log hid the real one

Found on real processes by a model that tested the operator's tools, and had written none of them.

**How it showed.** A start with other replicas' names waited for a recovery, and was given up. A later restart on one of those names alone founded a new plant, with no warning. Locks and saved salvos were gone, though their log was still in its folder.

**Cause.** The guard against that asked only whether the replica had a log file, and the vain start had left an empty one.

**Fix.** A log whose note of its reach says that nothing was ever stored counts as none.

**Test.** `test_so_it_is_if_the_new_name_once_waited_in_vain` in `tests/app/launch/several_hosts.py`.
