# The figures of release 0.4

The release set itself a Must and a Goal for each measure. This page has what was reached, and every run. [The manual](../docs/performance.md) has the commands.
"Start" is the release before, commit 8404864. Runs were on fresh virtual machines with 32 AMD EPYC (Zen 3) cores that ran nothing else, one machine for each commit below.

**A calm day is a little cheaper than Start's and a little slower, and most Musts were missed.** Salvos take about 3 ms longer at the median, and 5 ms at p99.
[Measured margins](margins.md) are the likely price: they cut later rather than miss. We did not time them alone. Start's own figures for bad weather are from other days and hosts.

## Musts and Goals

| Measure | Must | Goal | Reached | Verdict |
|---|---|---|---|---|
| calm salvo p99 | 58 ms | 50 | 62.6 of 150 salvos; cold 63.2 of 37 | missed |
| the same with standby | 45 ms | 38 | 49.0 of 15; cold 40.7 of 4 | missed |
| single p99, in the room; any | 35; 45 ms | 30; 38 | 33.4; 41.4 | Must |
| clean frames; worst destination | 99.999%; 99.9% | 100% | 100%; 100% in 300 s | Goal |
| 16 CPUs: salvos failed | 1%, p99 80 ms | none on 12 | 1 of 8, median 91 ms; 12 did not finish | missed |
| `stormy`: salvos failed, p99; clean | 1%, 100 ms; 99.9% | 0.1%, 80; 99.99% | 0 of 20, 97; 99.888% | Must for salvos, on too few; missed for frames |
| `slow-machine`: losses away from the slow nodes | none | none | no take failed; 7,711 late frames, which the report does not split by node | met for takes; frames not shown |
| worst take, leader killed | 160 ms | 100 | 133, in 6 kills | Must |
| worst take, leader frozen | 250 ms | 160 | 267, in 6 freezes | missed |
| [drawn plants](drawn-plants.md): failed; p99 over the floor | 0.1%; 2 frames | none; 1.5 | simulated only, on earlier commits: 0 of 5,589; 5.4 and 8.2 frames | missed for p99; not measured on real processes |
| Larkspur's cores over Start's | 0.75 | 0.6 | 0.89 by medians; 0.81, 0.89, 0.91 in pairs | missed |
| memory; launch | 3 GiB; 8 s | 2; 2 | 2.7; 1.5 | Must; Goal |
| 370 processes | 14 cores, 6 GiB, clean | 9, 4 | 28.4, 6.3, 89.7% | missed |
| 1080p50 through a router | 32 on 4 cores | 64 on 8 | 24 on 8, where a bare loop carried 32. [On Zen 5](shards.md), 32 on 4 | missed on Zen 3; Must on Zen 5 |
| out of a node; into one | 16; 24 | 24; 32 | 16; 16. On Zen 5, 24; 24 | Must; missed. On Zen 5, Goal; Must |
| changes a second, 0.1% failed, p99 80 ms | 30,000 | 60,000 | 15,000: 0.08% failed, slowest big salvo 81 ms. 30,000: 9.2% | missed |
| [separate machines](across-machines.md): salvos failed; clean | 1%, p99 100 ms; 99.999% | 0.1%, 80; 100% | 16 and 25 of 30; 99.10% and 95.88% | missed |
| their datagrams; task switches | half of 17,600; 65,000 | a quarter | 14,600 to 14,900; 49,200 to 50,300 | missed |
| ten Larkspurs on separate machines | thinned media, 1%, p99 120 ms | full media | not measured | |

## Every run

Takes are "failed/count: median, p99" in milliseconds, with a failed take as infinitely slow. Under 100 takes, p99 is the slowest. Runs are in the order made.

| Commit | Drill, seconds, seed | Withheld, s | Big salvos | Singles | Clean | Cores | `rss_mib`, `pss_mib` |
|---|---|---|---|---|---|---|---|
| Start | `match-day`, 20, 101 | 0 | 0/10: 45.6, 56.4 | 1/1,047: 23.3, 41.4 | 100% | 13.92 | 2,969, 1,878 |
| 1226e07 | `match-day`, 20, 101 | 1 | 0/10: 46.4, 59.1 | 0/1,047: 23.1, 41.9 | 100% | 11.42 | 2,676, 1,543 |
| 1226e07 | 16 CPUs, 12, 102 | 0 | 3/6: 208, infinite | 97/636: 53.8, infinite | 98.74% | 13.54 | 2,790, 1,658 |
| 1226e07 | `match-day`, 10, 103 | 1 | 0/5: 51.7, 61.2 | 0/500: 23.0, 35.1 | 100% | 12.41 | 2,669, 1,538 |
| 1226e07 | `many-nodes`, 6, 103 | 37 | stopped after 28 s, with no report | | | | |
| Start | `match-day`, 30, 201 | 2 | 0/15: 45.7, 57.2 | 0/1,579: 22.9, 36.4 | 100% | 13.99 | 2,995, 1,905 |
| ddeaaf3 | `match-day`, 100, 201 | 2 | 0/50: 50.0, 63.2 | 0/5,239: 22.9, 41.6 | 100% | 11.27 | 2,731, 1,597 |
| ddeaaf3 | `stormy`, 40, 201 | 2 | 0/20: 74.6, 97.1 | 1/2,138: 41.4, 57.5 | 99.888% | 16.14 | 2,781, 1,647 |
| ddeaaf3 | `slow-machine`, 20, 201 | 1 | 0/10: 85.5, 97.4 | 0/1,061: 29.2, 76.2 | 99.914% | 12.46 | 2,723, 1,591 |
| Start | `match-day`, 30, 202 | 0 | 0/15: 46.6, 55.1 | 0/1,378: 23.0, 39.9 | 100% | 13.15 | 2,988, 1,898 |
| ddeaaf3 | `match-day`, 100, 202 | 2 | 0/50: 51.1, 60.9 | 1/4,810: 23.2, 42.5 | 100% | 11.64 | 2,744, 1,609 |
| ddeaaf3 | `leader-killed`, 18, 202 | 0 | 2/6: 91.5, infinite | 0/1,427: 24.7, 53.0 | 100% | 12.18 | 2,655, 1,522 |
| ddeaaf3 | `leader-frozen`, 18, 202 | 1 | 1/6: 160.8, infinite | 1/1,428: 24.2, 230.2 | 99.9996% | 11.54 | 2,684, 1,552 |
| ddeaaf3 | standby, 30, 202 | 0 | 0/15: 37.5, 49.0 | 0/1,378: 23.2, 34.2 | 99.99904% | 11.07 | 2,743, 1,610 |
| Start | `match-day`, 30, 203 | 1 | 0/15: 49.4, 57.8 | 0/1,501: 22.9, 38.4 | 100% | 13.06 | 2,985, 1,895 |
| ddeaaf3 | 16 CPUs, 16, 203 | 0 | 1/8: 90.7, infinite | 138/774: 36.4, infinite | 99.36% | 12.92 | 2,747, 1,616 |
| ddeaaf3 | `match-day`, 100, 203 | 2 | 0/50: 49.1, 61.4 | 1/4,976: 23.2, 39.9 | 100% | 11.92 | 2,754, 1,621 |
| ddeaaf3 | 12 CPUs, 8, 203 | 0 | stopped after 33 s, with no report | | | | |
| ddeaaf3 | `many-nodes`, 6, 203 | 3 | 3/3 | 164/312 | 89.67% | 28.36 | 6,445, 3,011 |

Pooled, Start's three runs of 30 s failed none of 45 salvos (46.6, 57.8) and none of 4,458 singles (22.9, 38.4; in the room, p99 33.2). They were shorter than this release's, to save time.
On ddeaaf3, small salvos failed on 16 CPUs (83 of 524), in `many-nodes` (108 of 199), in `leader-frozen` (2 of 1,022) and with standby (1 of 987).
Standby was `standby = "core-{red,blue}{1..3}"` on every source of Larkspur. The tag `baseline` was not run.

The manual's pictures, relays, and 15,000 and 30,000 changes a second are single runs of e876c8c. Its 6,000 is ddeaaf3's. That rate ran on e876c8c too, but its figures were cut from the output.

## What the runs showed that we did not trace

- **Broken promises.** `slow-machine` had 15 of `protection_not_restored`. `many-nodes` had one `lost_change` and one `muted`. We kept only the counts, so product and judge are both suspects.
- **The judge sees stalls for nearly half of a calm run**: 46 to 47 s of 100, and none in Start's. It counts any wait of over 3 ms in a run queue, and we guess that [slots](slots.md) fill pinned CPUs in bursts.
  No figure here is adjusted for stalls. But a drill's verdict allows for them, so a real fault in such a run is more likely to read as inconclusive.
- **One slow replica, router and two nodes slow everybody's salvos**, from a median of 50 ms to 86.
- **The bare loop carried 32 pictures on 8 cores**, where an earlier host gave it 82. Compare a router with the bare loop of its own run.
- A run of `leader-frozen` on 5b97e3c had a worst take of 245 ms, and one of `leader-killed` 94 ms for salvos. Six failovers are too few to say whether either has changed.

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

## The last commit on Zen 5

`match-day --seconds 24`, seeds 901 to 903, in turn with Start, on another machine of 32 cores that ran nothing else. Its host withheld more time. Each run has 12 salvos, so their p99 is the slowest.

| | Seconds withheld | Cores | Salvos failed; median, slowest, ms | Singles failed; p99, ms | Clean frames |
|---|---|---|---|---|---|
| Start | 37 | 14.1 | 0; 47.8, 59.5 | 16 of 1,127 | 100% |
| 0.4.0, inconclusive | 30 | 13.1 | 0; 61.1, 77.1 | 5 of 1,127; 51.8 | 99.997% |
| Start | 16 | 14.0 | 0; 49.1, 57.1 | 2 of 1,214; 41.5 | 99.853% |
| 0.4.0, inconclusive | 12 | 12.4 | 1; 53.7 | 1 of 1,214; 41.1 | 99.9999% |
| Start | 5 | 13.9 | 0; 47.3, 58.4 | 0 of 1,197; 36.6 | 100% |
| 0.4.0 | 7 | 12.5 | 0; 49.6, 65.6 | 0 of 1,196; 39.3 | 99.9998% |

So here too it takes 0.9 of Start's cores, and its salvos are slower: by 2 ms at the median on the calmest pair, and by 13 on the roughest.
