# A hand-over takes seconds longer while the node's disk stalls

Found on real processes by a model that held up a node's syncs.

**How it showed.** `fabric restart` took 7.7 s instead of about 3 s, and left the old process running.

**Cause.** The old process was syncing [its note of what had aired](../noting-aired-takes.md), and cannot end until that returns. The command waits up to 5 s for it to end.

**Rejected.** Not joining that thread: the kernel keeps the process until the sync returns. Not waiting in the command: `--all` would then start each successor before the last old process had given its memory back.

**Test.** `test_the_old_process_ends_though_its_disk_stalls` in `cli.HandOver`, which is expected to fail. A full pipe stands in for the disk.
