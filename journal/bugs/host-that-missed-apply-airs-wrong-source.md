# A host that missed a change never joined, and aired the wrong source

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A host was off during `apply`, and was then started with the applied file before the replicas. It stayed `stale`, and its flows
played under other sources' names.

**Cause.** The replicas were asked once, for 500 ms. With no answer the file ran as a first edition, with other ids.

**Fix.** Its media is now ignored. `up --host`, or a lone process, keeps asking (`app/launch/lookout.cpp`), and starts again on the plant's edition. A
replica without a quorum is believed only about editions made since the host last saw a restart confirmed, so that it cannot revive a dead one. A host
that may be on air moves only once the registry has carried on without its edition.

**Cost.** Each host asks one replica a small question every 5 s, and four times a second until it has joined.

**Test.** `MissedChange` in `tests/app/launch/several_hosts.py`. `Lookout.*` in `launch_test`.

**What went wrong on the way.** Waiting for a replica before starting was considered and dropped: a source's node must be able to restart while the
registry is down.
