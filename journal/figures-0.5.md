# The figures of release 0.5

The Musts and Goals are [those of 0.4](figures-0.4.md). This page has what was reached, and every run. [The manual](../docs/performance.md) has the commands.
"Start" is commit 8404864. Runs were on fresh virtual machines with 32 AMD EPYC cores that ran nothing else, one machine for each commit below, with Start in turn on the same one.
The figures of 0.4.0 are from other hosts, so only the ratios to Start compare like with like.

**A calm day is now faster than Start's and cheaper, and 16 or 12 CPUs carry it.** Failovers, 370 processes and changes a second still miss their Musts, and some are worse than in 0.4.0.

## Musts and Goals

No row has the 1,000 salvos that a firm p99 needs, and a few salvos cannot show a failure rate of 1%.

| Measure | Must | Goal | 0.4.0 | Reached | Verdict |
|---|---|---|---|---|---|
| calm salvo p99 | 58 ms | 50 | 62.6 | 54.7 of 30; cold 54.7 of 8 | Must |
| the same with standby | 45 ms | 38 | 49.0 | 38.6 of 12 | Must |
| single p99, in the room; any | 35; 45 ms | 30; 38 | 33.4; 41.4 | 30.5; 38.6 | Must |
| clean frames; worst destination | 99.999%; 99.9% | 100% | 100% | 99.9998%; 99.9% | Must |
| 16 CPUs: salvos failed | 1%, p99 80 ms | none on 12 | 1 of 8 | 0 of 10, 68.9. On 12, 0 of 4, 68.5 | Must; Goal on only 4 salvos |
| `stormy`: salvos failed, p99; clean | 1%, 100 ms; 99.9% | 0.1%, 80; 99.99% | 0 of 20, 97; 99.888% | 0 of 15, 68.7; 99.917% | Must |
| `slow-machine`: losses away from the slow nodes | none | none | not shown | no take; 22 frames | missed for frames |
| worst take, leader killed | 160 ms | 100 | 133 | 158, in 6 kills; 24 frames late | Must for time, but a broken promise |
| worst take, leader frozen | 250 ms | 160 | 267 | 293; 187 with `patience_ms = 60`. 1 and 2 takes failed on their later frame too | missed |
| drawn plants: failed; p99 over the floor | 0.1%; 2 frames | none; 1.5 | simulated only | 0 of 479; 1.95, 1.94 and 6.09, at a quarter of the size | met for failures; p99 missed on 1 of 3 |
| Larkspur's cores over Start's | 0.75 | 0.6 | 0.89 | 0.76, 0.76, 0.87 in pairs | missed |
| memory; launch | 3 GiB; 8 s | 2; 2 | 2.7; 1.5 | 2.5; 1.5 | Must; Goal |
| 370 processes | 14 cores, 6 GiB, clean | 9, 4 | 28.4, 6.3, 89.7% | 27.7, 6.04, 99.17% | missed |
| 1080p50 through a router | 32 on 4 cores | 64 on 8 | 24 on 8; bare loop 32 | 32 on 8; bare loop 44. Not run on 4 | not shown; Goal missed |
| out of a node; into one | 16; 24 | 24; 32 | 16; 16 | no figure: see below | |
| changes a second, 0.1% failed, p99 80 ms | 30,000 | 60,000 | 15,000 | no rate met it: 1.28%, 0.59% and 1.33% failed at 6,000, 15,000 and 30,000 | missed |

## Every run

Takes are "failed/count: median, p99" in milliseconds, with a failed take as infinitely slow. Under 100 takes, p99 is the slowest. Runs are in the order made. No frame was misaligned in any.

| Commit | Drill, seconds, seed | Withheld, s | Big salvos | Small salvos | Singles | Clean; worst destination | Cores | `rss_mib`, `pss_mib` |
|---|---|---|---|---|---|---|---|---|
| Start | `match-day`, 20, 5101 | 0 | 0/10: 48.0, 56.8 | 0/667: 27.0, 51.1 | 0/1,060: 23.0, 38.0 | 100% | 12.88 | 2,968, 1,878 |
| e1cdd3c | `match-day`, 20, 5101 | 0 | 0/10: 41.9, 54.7 | 0/667: 25.5, 48.5 | 0/1,060: 21.2, 34.9 | 100% | 9.85 | 2,524, 1,351 |
| e1cdd3c | 16 CPUs, 20, 5101 | 0 | 0/10: 50.6, 68.9 | 1/667: 30.1, 57.9 | 0/1,061: 21.6, 47.9 | 99.9988%; 99.5% | 9.60 | 2,624, 1,455 |
| e1cdd3c | `stormy`, 30, 5101 | 2 | 0/15: 57.9, 68.7 | 2/1,001: 43.5, 60.5 | 0/1,543: 37.8, 55.4 | 99.917%; 98.9% | 16.79 | 2,830, 1,657 |
| e1cdd3c | `slow-machine`, 20, 5101 | 0 | 0/10: 61.4, 72.0 | 0/667: 31.3, 69.2 | 0/1,061: 23.9, 59.6 | 99.911%; 93.5% | 10.33 | 2,577, 1,403 |
| e1cdd3c | `leader-killed`, 18, 5101 | 1 | 2/6: 85.7, infinite | 2/1,028: 27.5, 56.8 | 3/1,620: 22.8, 52.6 | 99.9966%; 99.89% | 12.40 | 2,588, 1,413 |
| e1cdd3c | `leader-frozen`, 18, 5101 | 1 | 2/6: 130.8, infinite | 2/1,028: 27.3, 237.9 | 5/1,621: 21.7, 232.1 | 100% | 11.44 | 2,564, 1,392 |
| e1cdd3c | the same, `patience_ms = 60` | 1 | 1/6: 123.4, infinite | 3/1,028: 26.5, 99.1 | 7/1,622: 22.1, 95.7 | 99.987%; 99.89% | 12.15 | 2,550, 1,380 |
| Start | `match-day`, 20, 5102 | 0 | 0/10: 45.2, 56.9 | 0/674: 26.8, 50.7 | 0/1,017: 23.6, 39.8 | 100% | 13.14 | 2,968, 1,877 |
| e1cdd3c | `match-day`, 20, 5102 | 0 | 0/10: 41.8, 53.0 | 0/674: 24.9, 49.4 | 0/1,017: 20.7, 43.2 | 99.9995%; 99.9% | 10.01 | 2,529, 1,359 |
| e1cdd3c | standby, 24, 5102 | 1 | 0/12: 31.4, 38.6 | 0/802: 23.7, 36.0 | 0/1,266: 21.2, 36.3 | 100% | 11.59 | 2,598, 1,427 |
| e1cdd3c | 24 CPUs, 8, 5102 | 0 | 0/4: 43.6, 51.7 | 0/264: 24.1, 46.3 | 0/389: 20.6, 43.2 | 100% | 10.20 | 2,528, 1,356 |
| e1cdd3c | 20 CPUs, 8, 5102 | 0 | 0/4: 42.7, 45.8 | 0/264: 24.6, 47.0 | 0/389: 20.8, 39.8 | 100% | 12.05 | 2,567, 1,397 |
| e1cdd3c | 12 CPUs, 8, 5102 | 0 | 0/4: 51.7, 68.5 | 0/264: 33.4, 59.1 | 2/389: 22.4, 46.8 | 99.992%; 98.75% | 8.43 | 2,629, 1,458 |
| e1cdd3c | `many-nodes`, 8, 5102 | 0 | 2/4: 184.0, infinite | 58/264: 71.7, infinite | 57/389: 44.4, infinite | 99.17%; 95% | 27.70 | 6,186, 2,618 |
| Start | `match-day`, 20, 5103 | 0 | 0/10: 49.4, 55.2 | 0/677: 26.5, 51.9 | 0/1,001: 23.3, 33.6 | 100% | 12.62 | 2,962, 1,872 |
| e1cdd3c | `match-day`, 20, 5103 | 0 | 0/10: 37.3, 49.9 | 0/677: 25.4, 48.0 | 0/1,001: 21.3, 35.5 | 100% | 10.92 | 2,529, 1,356 |
| e1cdd3c | `drawn-day` at 0.25, 8, 5111 | 0 | 0/4: 46.9, 66.2 | 0/71: 37.6, 67.0 | 0/69: 31.1, 48.1 | 100% | 5.88 | 2,372, 1,186 |
| e1cdd3c | `drawn-day` at 0.25, 8, 5112 | 0 | 0/4: 71.3, 73.7 | 0/78: 41.9, 65.8 | 0/102: 27.2, 46.1 | 100% | 4.70 | 1,760, 1,056 |
| e1cdd3c | `drawn-day` at 0.25, 8, 5113 | 0 | 0/4: 213.0, 236.5 | 0/73: 154.8, 256.6 | 0/74: 130.8, 256.4 | 100% | 8.26 | 3,534, 2,120 |
| e1cdd3c | 8 CPUs, 8, 5102 | 0 | 4/4 | 264/264 | 355/389 | 19.2%; 4.75% | 6.65 | 2,741, 1,571 |

Pooled over the three seeds, e1cdd3c failed none of 30 salvos (40.6, 54.7) and none of 3,078 singles (21.1, 38.6; in the room, p99 30.5).
Start failed none either: salvos 47.4 and 56.9, singles 23.2 and 38.5, and in the room 33.2. Standby was `standby = "core-{red,blue}{1..3}"` on every source.

The manual's router, relays and changes a second are single runs of e1cdd3c.

## What the runs showed that we did not trace

- **Broken promises.** `leader-killed` had 24 of `lost_frames`, and `leader-frozen` with a patience of 60 ms had 1,037, all late frames. The judge itself stalled over another 250 frames of the first.
  Drawn plant 5111 had 3 of `protection_not_restored`, with no fault. On 8 CPUs there were 5,958 of `muted`, and the plant was never all live.
- **Changes a second are worse than 0.4.0's at low rates, and better at 30,000.** 613 of 48,000 takes missed at 6,000 a second, 712 of 120,000 at 15,000, and 3,179 of 240,000 at 30,000. In 0.4.0 it was 0.05%, 0.08% and 9.2%.
- **The heaviest relay case is worse**: 2,400 to 9,000 with packets of 1,164 bytes delivered 71.7%, against 99.6% in 0.4.0.
- **`hd-node` gave no figure on e1cdd3c.** One step had 24 of `muted` and nearly no clean frame, and a broken promise makes the script drop the steps before it.
- **Two-clock audio was muted under load** (`marked_clock_unconfirmed`): 61 frames on 16 CPUs, 47 on 12, 114 in `stormy` and 383 in `many-nodes`.
