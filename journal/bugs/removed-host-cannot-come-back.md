# A host that a change had removed could not be added again

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The old file was applied again, and `up` on that host exited with 1, "no process of the plant has the host", even with `--join`.
A process that was removed while it was off also exited with 1, so a service manager kept starting it.

**Cause.** A kept edition that included the file was resumed without asking anyone, and it was the one without the host.

**Fix.** A start asks for later editions in that case too. If the latest has no place for the host or process, though its file has, it waits for a
quorum's word. It then starts, or exits with 0.

**Cost.** A removed host waits while the registry is down. Resuming a changed plant takes up to half a second longer while no replica answers.

**Test.** `test_a_host_that_was_removed_is_added_again_and_starts_first` and `test_what_was_removed_while_it_was_off_exits_with_0` of `ComingBack`,
in `tests/app/launch/several_hosts.py`.
