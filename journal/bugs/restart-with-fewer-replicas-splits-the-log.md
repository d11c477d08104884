# A restart with fewer replicas lost confirmed changes, or split the log

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A plant went from three replicas to one that had been down, and a locked output switched back. Another went to one replica and back,
and lost all that the one had confirmed. One host tried a file with only its own replica, came back, and led without a lock that its followers held.

**Cause.** Voters that were stored under another file were ignored, while the epoch and terms went on. So two majorities with no member in common wrote one log.

**Fix.** The log stores its voters' names. A replica does not stand if the file lacks a majority of them, unless there was only one. The way on is a
forced recovery, whose epoch keeps the histories apart. A lone replica that finds most of the old voters stopped in its own folder needs none:
it writes the fullest log, and a joint change to itself, on each of their disks.

**Cost.** Going from replicas on several hosts to one now takes `fabric recover --confirm`.

**Test.** `Origin.*` in `log_test`, and `Restarts.test_one_replica_of_three_carries_on_only_by_a_recovery_which_outlasts_their_return` in `several_hosts.py`.

**What was weighed.** The first try asked for a recovery even in one folder, which an existing test rightly refused.
Beginning the epoch unasked would let one host's trial set aside what a running quorum confirms. Refusing to vote as well as to
stand would let one old disk stop an election; the fullest log knows the latest voters, so its word is enough.

**Two more cases,** found by a model that tested the fix.

| How it showed | Fix |
|---|---|
| An upgrade from 0.7.0 that also replaced two of three replicas lost what the third lacked. | Voters that were stored without names get those of the log's catalog. |
| Replicas that were all renamed with their folders needed a forced recovery. | A replica whose log never knew its name says so, and counts as one of that log's voters. |

Counting every replica that has a log was weighed, and dropped: two that had been removed would pass for voters. The tests are the last three of `Origin.*`, and `Restarts.test_an_upgrade_that_replaces*`, on a folder that 0.7.0 wrote.
