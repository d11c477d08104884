# The figures of release 0.5

The Musts and Goals are [those of 0.4](figures-0.4.md). This page has what was reached, and every run. [The manual](../docs/performance.md) has the commands.
"Start" is commit 8404864. Runs were on fresh virtual machines with 32 AMD EPYC cores that ran nothing else, one machine for each commit below, with Start in turn on the same one.
The figures of 0.4.0 are from other hosts, so only the ratios to Start compare like with like.

**A calm day takes about three quarters of Start's cores, its salvos are 4 to 7 ms faster at the median, and 16 or 12 CPUs carry it.** The salvos' tail, a frozen leader, 370 processes and changes a second miss their Musts, and some figures are worse than 0.4.0's.

## Musts and Goals

No row has the 1,000 salvos that a firm p99 needs, and a few salvos cannot show a failure rate of 1%. The calm rows are 0baf83d's four runs of 90 s. The rest have every run of both commits.

| Measure | Must | Goal | 0.4.0 | Reached | Verdict |
|---|---|---|---|---|---|
| calm salvo p99 | 58 ms | 50 | 62.6 | 63.1 of 180, with one failed; it was among the 45 cold ones. On e1cdd3c, 54.7 of 30 | missed |
| the same with standby | 45 ms | 38 | 49.0 | 38.6 of 12 | Must |
| single p99, in the room; any | 35; 45 ms | 30; 38 | 33.4; 41.4 | 30.7; 39.2. 8 of 17,757 failed | Must |
| clean frames; worst destination | 99.999%; 99.9% | 100% | 100% | 99.9992%; 99.956% | Must when pooled; one run had 99.9968% |
| 16 CPUs: salvos failed | 1%, p99 80 ms | none on 12 | 1 of 8 | 0 of 18, 68.9. On 12, 0 of 4, 68.5 | Must; Goal on only 4 salvos |
| `stormy`: salvos failed, p99; clean | 1%, 100 ms; 99.9% | 0.1%, 80; 99.99% | 0 of 20, 97; 99.888% | 0 of 25, 68.7; 99.917% and 99.865%, or 99.896% pooled | Must for salvos; missed for frames |
| `slow-machine`: losses away from the slow nodes | none | none | not shown | no take; 22 frames | missed for frames |
| worst take, leader killed | 160 ms | 100 | 133 | 158 and 133, in 6 kills each; 24 frames late in the first | Must for time, but a broken promise |
| worst take, leader frozen | 250 ms | 160 | 267 | 293. With `patience_ms = 60`, 187, and 1,470 with 16 s withheld. In each run 1 or 2 takes failed on their later frame too | missed |
| drawn plants: failed; p99 over the floor | 0.1%; 2 frames | none; 1.5 | simulated only | 0 of 623; 1.95 (twice), 1.94 and 6.09, at a quarter of the size | met for failures; p99 missed on 1 plant of 3 |
| Larkspur's cores over Start's | 0.75 | 0.6 | 0.89 | 0.73 by medians; 0.69, 0.74, 0.77, 0.74 in pairs. On e1cdd3c's calmer host, 0.76, 0.76, 0.87 | Must on one host; missed on the other, and on Zen 5 (below) |
| memory; launch | 3 GiB; 8 s | 2; 2 | 2.7; 1.5 | 2.6; 1.6 | Must; Goal |
| 370 processes | 14 cores, 6 GiB, clean | 9, 4 | 28.4, 6.3, 89.7% | 27.7, 6.04, 99.17% | missed |
| 1080p50 through a router | 32 on 4 cores | 64 on 8 | 24 on 8; bare loop 32 | 32 on 8; bare loop 44. Not run on 4 | not shown; Goal missed |
| out of a node; into one | 16; 24 | 24; 32 | 16; 16 | 16; 24, with 32 not tried | Must |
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
| Start | `match-day`, 20, 5201 | 4 | 0/10: 42.0, 58.0 | 3/676: 27.5, 54.5 | 2/906: 23.1, 43.9 | 100% | 15.92 | 2,970, 1,878 |
| 0baf83d | `match-day`, 90, 5201 | 1 | 0/45: 42.7, 53.3 | 2/2,974: 27.1, 49.4 | 4/4,287: 21.5, 41.6 | 99.9968%; 99.956% | 10.92 | 2,618, 1,418 |
| 0baf83d | 16 CPUs, 16, 5201 | 0 | 0/8: 41.5, 56.5 | 0/535: 29.2, 51.0 | 0/734: 20.9, 41.5 | 99.992%; 99.75% | 9.59 | 2,634, 1,464 |
| Start | `match-day`, 20, 5202 | 1 | 0/10: 50.7, 54.8 | 0/670: 26.7, 50.5 | 0/935: 23.1, 38.5 | 100% | 14.80 | 2,966, 1,876 |
| 0baf83d | `match-day`, 90, 5202 | 4 | 1/45: 45.3, infinite | 0/3,051: 25.9, 49.4 | 0/4,373: 21.2, 36.3 | 99.99997%; 99.978% | 10.92 | 2,616, 1,441 |
| 0baf83d | `stormy`, 20, 5202 | 3 | 0/10: 58.4, 68.3 | 6/670: 44.8, 80.9 | 2/935: 38.3, 58.8 | 99.865%; 98.6% | 18.14 | 2,863, 1,691 |
| Start | `match-day`, 20, 5203 | 0 | 0/10: 49.8, 56.6 | 0/679: 27.0, 51.4 | 0/1,076: 23.1, 36.1 | 100% | 13.50 | 2,971, 1,877 |
| 0baf83d | `match-day`, 90, 5203 | 2 | 0/45: 44.2, 54.6 | 1/3,002: 26.4, 49.5 | 1/4,559: 21.0, 39.2 | 99.99993%; 99.978% | 10.43 | 2,574, 1,404 |
| 0baf83d | `leader-killed`, 18, 5202 | 2 | 1/6: 77.1, infinite | 2/1,040: 27.5, 53.0 | 0/1,463: 22.6, 53.9 | 100% | 12.12 | 2,507, 1,335 |
| 0baf83d | `leader-frozen`, `patience_ms = 60`, 18, 5202 | 16 | 1/6: 117.7, infinite | 29/1,040: 35.2, infinite | 49/1,464: 27.3, infinite | 99.29%; 96.9% | 13.30 | 2,811, 1,642 |
| 0baf83d | `drawn-day` at 0.25, 8, 5111 | 0 | 0/4: 58.4, 72.5 | 0/71: 38.4, 59.8 | 0/69: 32.4, 52.9 | 99.997%; 99.58% | 5.76 | 2,346, 1,158 |
| Start | `match-day`, 20, 5204 | 3 | 0/10: 46.6, 58.2 | 0/647: 27.8, 53.5 | 1/978: 22.8, 37.1 | 100% | 14.97 | 2,978, 1,888 |
| 0baf83d | `match-day`, 90, 5204 | 2 | 0/45: 46.9, 57.5 | 3/2,995: 26.2, 50.2 | 3/4,538: 21.1, 40.1 | 100% | 11.08 | 2,591, 1,421 |

Pooled over the three seeds, e1cdd3c failed none of 30 salvos (40.6, 54.7) and none of 3,078 singles (21.1, 38.6; in the room, p99 30.5).
Start failed none either: salvos 47.4 and 56.9, singles 23.2 and 38.5, and in the room 33.2. Standby was `standby = "core-{red,blue}{1..3}"` on every source.

Beside 0baf83d, Start failed none of 40 salvos (48.1, 58.2) and 3 of 3,895 singles (23.1, 39.2; in the room 33.4). Its runs were shorter, to save time, so they had less chance of a bad tail.

Below, the router, the relays and changes a second are single runs of e1cdd3c. The nodes' pictures, and the second run at 6,000 changes a second, are 0baf83d's.

## Full-size pictures

`bench/wide.py hd-router hd-node` adds 1080p50 10-bit flows, in steps of 2 s, until a frame is not clean. Each row is one run. The host withheld 1.4 s from the router's clean step, and 1 s from all the nodes' steps.
A step that breaks a promise ends `hd-node` with no figure, so the nodes' steps of 12, 16 and 24 flows were run one at a time, with its `through_node`.

| | Cores given | Flows clean | Cores used | The next step |
|---|---|---|---|---|
| through one router | 8 | 32 | 7.1 | 48 lost frames, and were up to 165 ms late |
| through a bare loop that only forwards | 8 | 44 | | |
| out of one source node | 4 | 16 | 2.8 | 24 lost 99% of frames |
| into one output node | 4 | 24 | 2.6 | not tried |

The kernel sets most of the limit, and hosts differ. On an 8-core Zen 5 machine with nothing withheld, a router of 0.4.0 carried 32 flows on 4 cores in ten runs of ten
(a bare loop 58 to 69), and a node sent or received 24. [The journal](shards.md) has those runs.

## Changes a second

`build/surge_bench --cpus 8 --watchers 50 --seconds 8 --surge 1 --changes N` gives three real replicas the routes of ten Larkspurs, with stand-ins for the nodes.
Each row is one run, and has too few big salvos for a p99. No request was refused: the takes that failed missed their frame.

| Changes a second | Withheld, s | Takes failed | Small salvos: median, p99, ms | Big salvos: median, slowest, ms |
|---|---|---|---|---|
| 6,000 | 1 | 1.3% | 36, 61 | 64, 80 |
| 6,000, on another host | 1 | 1.3% | 36, 66 | 80, 114 |
| 15,000 | 0 | 0.59% | 40, 68 | 71, 103 |
| 30,000 | 3 | 1.3% | 48, 93 | 94, 139 |

## Beside other relays

`bench/peers.py --seconds 1.5 --relays fabric gst base` sends the same L16 audio through each relay on the same 16 CPUs, and checks every
byte that comes out. The peers are GStreamer 1.22's `udpsrc ! multiudpsink`, and a baseline with one thread that reads and one that makes a
call for each packet. The fabric's cost is that of all its processes: input nodes, two routers in a row, output nodes and a replica.

Figures are thousands of right packets for each second of CPU, from one run with no time withheld. A share is what was delivered, where that was under 99.8%.
GStreamer's column is from the run made for 0.4.0, on another host of the same kind.

| Plain RTP at both ends | Bytes | GStreamer | Baseline | Fabric | Over the better peer | The fabric's routers alone |
|---|---|---|---|---|---|---|
| 1 to 1,000, 1 ms packets | 108 | 249, 25% | 208, 23% | 564 | 2.3 | 126 |
| | 1,164 | 258, 25% | 199, 21% | 418 | 1.6 | 128 |
| 100 to 100, 1 ms | 108 | 30 | 122 | 181 | 1.5 | 2,780 |
| | 1,164 | 30 | 126 | 114 | 0.9 | 1,130 |
| 2,400 to 9,000, 4 ms | 396 | 128, 91% | 75, 6% | 200 | 1.6 | 2,080 |
| | 1,164 | 121, 86% | 63, 5% | 111, 72% | 0.9 | 978 |

In the last row the fabric used 14.5 of its 16 CPUs, and sent silence for the other 28%.
Over loopback a sender also pays for delivering each packet, which sets [a floor](peers.md#the-floor-that-the-kernel-sets).
A router's figure counts each copy that it sends, not the outputs that share it, so with one input it shows only the router's idle cost.

The fabric adds 62 to 67 ms, which is a frame and a link offset. Its p99 is 64 to 72 ms, and 108 in the last row. The baseline adds 1.6 ms where it keeps up.

## What the runs showed that we did not trace

- **Broken promises.** `leader-killed` had 24 of `lost_frames`, and `leader-frozen` with a patience of 60 ms had 1,037, all late frames. The judge itself stalled over another 250 frames of the first.
  Drawn plant 5111 had 3 of `protection_not_restored`, with no fault. On 8 CPUs there were 5,958 of `muted`, and the plant was never all live.
  On 0baf83d, 5111 broke none, and the frozen leader with 16 s withheld had one `lost_frames` and one `protection_not_restored`.
- **Changes a second are worse than 0.4.0's at low rates, and better at 30,000.** 613 of 48,000 takes missed at 6,000 a second, 712 of 120,000 at 15,000, and 3,179 of 240,000 at 30,000. In 0.4.0 it was 0.05%, 0.08% and 9.2%.
  On 0baf83d and another host, 614 missed at 6,000. So nearly the same count points to the product or the workload, and not to the host.
- **The heaviest relay case is worse**: 2,400 to 9,000 with packets of 1,164 bytes delivered 71.7%, against 99.6% in 0.4.0.
- **`hd-node` gave no figure on e1cdd3c.** One step had 24 of `muted` and nearly no clean frame, and a broken promise makes the script drop the steps before it. Run a step at a time on 0baf83d, it was 24 flows out of a node that did this.
- **Two-clock audio was muted under load** (`marked_clock_unconfirmed`): 61 frames on 16 CPUs, 47 on 12, 114 in `stormy` and 383 in `many-nodes`. After the fix in 0baf83d there were still 52 on 16 CPUs and 16 in `stormy`. No calm `match-day` of either commit had any.
- **Calm runs lose a few frames that Start did not**: 1,282, 11, 28 and 0 late in 90 s, and 47 in one of e1cdd3c's. Start lost none in 140 s, and 0.4.0 none in 300.

## Beside `baseline`, on Zen 5

These are `match-day --seconds 10` on seeds 31 to 33, with the three commits in turn, on 32 Zen 5 CPUs that were otherwise idle. `baseline` is 10c16d8.

| Commit | Seed | Withheld, s | Cores | `rss_mib` | Clean frames | Salvos failed, of 5 | Their median, slowest, ms | Singles failed |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 31 | 4 | 15.5 | 5,160 | 89.2% | 4 | | 103 of 471 |
| `baseline` | 32 | 1 | 13.3 | 4,908 | 99.25% | 0 | 49.6, 60.4 | 25 of 554 |
| `baseline` | 33 | 5 | 14.4 | 5,382 | 96.96% | 3 | | 49 of 484 |
| Start | 31 | 0 | 11.7 | 2,953 | 100% | 0 | 43.4, 58.8 | 0 |
| Start | 32 | 3 | 13.5 | 2,982 | 100% | 0 | 53.3, 56.8 | 1 |
| Start | 33 | 2 | 12.3 | 2,967 | 100% | 0 | 47.3, 50.2 | 0 |
| 9e9b6f4 | 31 | 0 | 9.3 | 2,508 | 100% | 0 | 46.8, 55.9 | 0 |
| 9e9b6f4 | 32 | 1 | 10.7 | 2,506 | 100% | 0 | 44.7, 52.7 | 0 |
| 9e9b6f4 | 33 | 5 | 11.4 | 2,519 | 100% | 0 | 48.4, 57.0 | 0 |

Here the cores are 0.79, 0.79 and 0.93 of Start's, which misses the Must, and the salvos are no faster. [Scale](../docs/scale.md) has the figures for separate machines.
