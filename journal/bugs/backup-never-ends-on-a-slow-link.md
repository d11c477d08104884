# `backup` never ended on a slow link

Found by a model that tested the clients and had written none of them.

**How it showed.** A backup that took 6 s to arrive failed with any `--timeout`. So did an `apply` that took 6 s to judge.

**Cause.** The command hung up after 4 s at most, and began again. The server also gave any body only 10 s.

**Fix.** A reply that is still arriving is not cut off. After a round in which no replica answered, each gets its share of all the time that is left. Takes and locks keep their short waits. The server gives an admin's body a second for each 32 KiB.

**Test.** `test_a_replica_that_is_only_slow_gets_the_whole_timeout` in `cli.AsTyped`.
