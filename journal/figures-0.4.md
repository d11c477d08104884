# The figures of release 0.4

[The manual](../docs/performance.md) has the current figures. This page keeps those that it no longer gives.

## The log beside etcd

This was measured for the release before, and not again after the changes to elections and voters.

`experiments/etcd-log/run` gives both the same gRPC client, three processes on one disk, and real syncs on a majority before each reply. etcd is 3.4.23.
These are three runs of 8 s in turn, on 32 Zen 5 cores with other work paused. The goal is half of etcd's p99 and cores, and bold figures miss it.

| Puts a second | | The fabric's log | etcd | etcd's multiple |
|---|---|---|---|---|
| 600 | commit median, ms | 0.81, 1.14, 1.25 | 0.89, 1.31, 1.30 | 1.1, 1.1, 1.0 |
| | commit p99, ms | 1.17, 1.69, 1.82 | 1.49, 2.04, 2.08 | **1.3, 1.2, 1.1** |
| | cores | 0.63, 0.89, 0.93 | 1.85, 2.78, 2.69 | 2.9, 3.1, 2.9 |
| 6,000 | commit median, ms | 0.93, 1.23, 1.19 | 1.11, 1.67, 1.58 | 1.2, 1.4, 1.3 |
| | commit p99, ms | 1.98, 3.60, 3.01 | 2.27, 4.18, 3.47 | **1.1, 1.2, 1.2** |
| | cores | 2.59, 2.75, 2.83 | 4.77, 5.62, 5.54 | **1.84**, 2.04, **1.96** |

Both wait for the client's round trip and for one sync, which together [take most of the time](log.md#against-etcd) that the goal allows.
On a host that withheld CPU time, p99 was 11 to 41 ms, against 5 to 92 for etcd, and either could be ahead.

| One run, on a busy machine | The fabric's log | etcd |
|---|---|---|
| leader killed until the next commit, median and worst of 20 | 97 and 102 ms | 97 and 138 ms |
| acknowledged puts kept after a replica returns with an old disk | 300 of 300 | 0 of 300 |
