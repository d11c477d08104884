# The figures of release 0.9

## The question

0.9.0 is [the set-aside work](merging-the-set-aside-work.md), a124d363, with 0.8.0's fixes. It was to play `match-day` with no broken promise, on at most 1.1 times the cores of a124d363.

[The latest runs](#again-at-036265d2) are of 036265d2. The first were of 29b4201c, which the tables call 0.9.0.

**29b4201c does, but more of its takes missed their frame, and the cause was not found.** Its median was 9.12 cores against 9.10, and its mean 1.04 times as high. The three pairs gave 1.01, 1.13 and 1.00,
and a124d363's own runs differ by 19%, so a cost of a tenth is not ruled out.

| Three runs each | a124d363 | 0.9.0 |
|---|---|---|
| `match-day`: singles failed | 2 of 4,527 | 40 of 4,524 |
| runs that the judge passed | 3 | 1 |
| `leader-killed`: singles failed | 2 of 4,603 | 71 of 4,603 |
| big salvos failed; salvos split | 0 of 18; 0 | 3 of 18; 2 |
| `leader-frozen`: singles failed | 102 of 4,602 | 53 of 4,603 |
| `squeezed`: singles failed | 49 of 1,199 | 61 of 1,199 |

## Beside a124d363

These are release builds of a124d363 and 29b4201c, in turn on one virtual machine with 32 AMD EPYC cores that ran nothing else. Each ran under its own judge. No run is left out.
The command was `fabric-lab drill NAME --seed N --report FILE`, with seeds 907241 to 907243 in order. No frame was misaligned.

Time withheld is the steal time of `/proc/stat`. Memory is summed peaks, then with shared pages counted once. Takes are failed/all, then the median, p99 and slowest of the rest, in ms.

| Drill | Build | Withheld, s | Cores | MiB | Clean, % | Big salvos | Small salvos | Singles | Rescheduled | Split | The judge |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `match-day --seconds 30` | a124d363 | 0.8 | 9.46 | 4918 2116 | 99.99999 | 0/15 49.2 55.6 55.6 | 0/991 28.6 48.0 51.7 | 0/1511 21.3 39.8 47.8 | 0/0 | 0 | passed |
| | a124d363 | 0.4 | 7.96 | 4678 1958 | 100 | 0/15 42.2 52.8 52.8 | 0/1004 27.7 47.7 51.2 | 0/1484 21.7 37.3 45.6 | 0/0 | 0 | passed |
| | a124d363 | 19.2 | 9.10 | 4758 2029 | 99.99999 | 0/15 44.2 52.4 52.4 | 1/995 28.7 47.8 49.8 | 2/1532 21.8 36.2 45.0 | 0/3 93.6 98.1 98.1 | 0 | passed |
| | 29b4201c | 0.9 | 9.56 | 5290 2145 | 99.99990 | 0/15 40.8 52.4 52.4 | 10/991 28.8 55.8 97.9 | 20/1511 21.8 41.8 48.7 | 0/30 83.6 166.8 166.8 | 0 | failed limit |
| | 29b4201c | 0.6 | 9.00 | 4796 2036 | 100 | 0/15 48.1 59.7 59.7 | 0/1004 28.2 48.2 54.9 | 1/1483 21.7 37.2 45.7 | 0/1 50.6 50.6 50.6 | 0 | passed |
| | 29b4201c | 0.5 | 9.12 | 4835 2071 | 100 | 0/15 43.9 50.5 50.5 | 10/995 28.7 46.4 59.1 | 19/1530 22.2 36.3 48.0 | 0/28 91.3 131.6 131.6 | 0 | failed limit |
| `leader-killed` | a124d363 | 0.5 | 10.06 | 4712 1963 | 99.99999 | 0/6 88.7 104.8 104.8 | 0/1026 30.1 72.3 163.8 | 2/1529 23.4 67.7 187.8 | 0/2 120.1 132.7 132.7 | 0 | failed lost_frames |
| | a124d363 | 0.3 | 8.43 | 4633 1899 | 100 | 0/6 79.9 90.3 90.3 | 0/1021 28.1 54.1 141.3 | 0/1558 22.4 46.4 148.8 | 0/0 | 0 | passed |
| | a124d363 | 1.1 | 9.53 | 4759 1997 | 100 | 0/6 79.1 94.9 94.9 | 0/1024 29.1 64.3 110.8 | 0/1516 22.8 68.7 103.6 | 0/0 | 0 | passed |
| | 29b4201c | 1.8 | 10.78 | 4746 1967 | 99.99996 | 1/6 99.5 124.5 124.5 | 23/1026 31.6 85.8 105.8 | 49/1529 25.3 69.4 112.6 | 0/72 114.4 160.2 160.2 | 0 | failed lost_frames |
| | 29b4201c | 0.6 | 9.78 | 4873 2030 | 99.99999 | 1/6 83.9 126.7 126.7 | 12/1021 29.7 67.6 158.0 | 19/1558 24.0 79.5 161.3 | 0/32 101.3 162.1 162.1 | 1 | failed lost_frames |
| | 29b4201c | 0.2 | 9.46 | 4739 1949 | 100 | 1/6 90.1 92.2 92.2 | 4/1024 30.4 75.3 103.9 | 3/1516 24.0 66.0 98.5 | 1/8 79.7 143.8 143.8 | 1 | passed |
| `leader-frozen` | a124d363 | 0.5 | 10.24 | 4914 2112 | 100 | 0/6 175.3 245.1 245.1 | 4/1026 31.6 244.6 266.4 | 32/1528 23.7 242.1 267.1 | 0/36 185.0 313.4 313.4 | 0 | passed |
| | a124d363 | 0.2 | 8.76 | 4745 2010 | 99.99981 | 0/6 135.2 253.2 253.2 | 1/1021 30.3 238.1 249.8 | 6/1558 22.7 231.4 246.1 | 0/7 88.5 288.9 288.9 | 0 | failed lost_frames |
| | a124d363 | 2.2 | 9.66 | 4804 2057 | 99.99995 | 0/6 142.4 258.7 258.7 | 51/1024 31.3 246.3 269.9 | 64/1516 24.5 235.9 251.8 | 5/115 313.8 598.7 630.7 | 7 | failed lost_frames |
| | 29b4201c | 0.8 | 10.16 | 4834 2062 | 100 | 0/6 141.8 261.9 261.9 | 2/1026 31.9 247.8 265.8 | 6/1530 25.1 239.4 248.7 | 0/8 81.5 86.4 86.4 | 0 | passed |
| | 29b4201c | 0.6 | 9.26 | 4803 2043 | 99.99999 | 0/6 150.9 243.2 243.2 | 11/1021 29.9 236.0 265.2 | 37/1559 22.4 233.1 263.9 | 0/46 188.1 315.8 315.8 | 0 | failed lost_frames |
| | 29b4201c | 0.2 | 9.23 | 4878 2084 | 100 | 0/6 140.2 256.1 256.1 | 5/1024 30.6 248.0 258.7 | 10/1514 23.2 236.3 249.1 | 0/15 168.8 212.0 212.0 | 0 | passed |
| `squeezed --cpus 12 --seconds 8` | a124d363 | 0.0 | 8.20 | 5979 2694 | 98.51 | 1/4 107.5 273.3 273.3 | 4/270 52.2 132.9 221.8 | 1/397 31.9 62.6 132.8 | 0/2 71.7 115.1 115.1 | 0 | failed limit |
| | a124d363 | 0.0 | 8.53 | 5754 2577 | 99.77 | 0/4 89.1 97.0 97.0 | 0/258 46.2 83.5 83.9 | 1/393 28.7 48.8 52.7 | 0/1 76.0 76.0 76.0 | 0 | failed limit |
| | a124d363 | 0.2 | 8.31 | 5866 2610 | 92.21 | 2/4 155.9 164.2 164.2 | 46/264 45.6 614.2 651.4 | 47/409 32.1 538.9 693.3 | 2/5 419.8 482.4 482.4 | 3 | failed limit; not every destination went live |
| | 29b4201c | 0.0 | 8.33 | 5933 2700 | 99.33 | 0/4 78.2 203.7 203.7 | 8/270 59.8 155.8 192.1 | 2/397 31.7 91.2 163.0 | 2/3 88.9 88.9 88.9 | 2 | failed limit |
| | 29b4201c | 0.0 | 8.43 | 5899 2695 | 98.29 | 1/4 109.3 134.8 134.8 | 3/258 44.7 210.3 349.3 | 2/393 27.2 56.0 87.7 | 1/3 79.2 125.7 125.7 | 1 | failed limit |
| | 29b4201c | 0.0 | 8.61 | 6070 2822 | 91.83 | 2/4 61.2 70.3 70.3 | 70/264 43.4 793.9 913.9 | 57/409 32.0 627.9 669.1 | 1/6 356.7 837.0 837.0 | 4 | failed limit |

The limit that `match-day` missed is the p99 of singles, in which a failed take counts as infinitely slow. Each `lost_frames` is for 1 to 15 late frames.

## Do the nodes' syncs delay takes?

Since 0.8.0 a node [notes its aired takes](noting-aired-takes.md), and syncs that file up to five times a second. On one machine it shares a disk with the replicas, whose commits takes wait for.
So 29b4201c ran on another such machine with a preloaded library that timed every sync, and in every other run skipped those of the nodes. The seeds were 907251 to 907255, in order.

| Drill | Nodes' syncs | Withheld, s | Cores | Big salvos failed | Singles failed | Late frames | Split | The log's syncs: p99; slowest, ms | The judge |
|---|---|---|---|---|---|---|---|---|---|
| `match-day --seconds 30` | skipped | 172.9 | 20.22 | 6/15 | 550/1486 | 1,774,430 | 13 | 93.7; 883 | failed limit unfounded_refusal |
| | skipped | 127.4 | 17.34 | 10/15 | 842/1476 | 979,802 | 0 | 25.5; 388 | failed limit unfounded_refusal |
| | skipped | 24.6 | 10.74 | 0/15 | 11/1358 | 12,223 | 0 | 11.7; 68 | inconclusive |
| | skipped | 0.3 | 7.72 | 0/15 | 0/1424 | 0 | 0 | 1.3; 12 | passed |
| | skipped | 0.5 | 7.70 | 0/15 | 0/1504 | 0 | 0 | 1.3; 11 | passed |
| | made | 143.3 | 19.42 | 6/15 | 350/1486 | 681,077 | 21 | 100.1; 764 | failed limit unfounded_refusal |
| | made | 70.3 | 14.85 | 2/15 | 119/1476 | 29,479 | 9 | 41.4; 152 | failed limit |
| | made | 91.9 | 17.85 | 1/15 | 212/1357 | 32,460 | 4 | 47.9; 265 | inconclusive |
| | made | 0.8 | 8.08 | 0/15 | 0/1423 | 0 | 0 | 1.4; 10 | passed |
| | made | about 230 | | | | | | | stopped after 70 s, with no report |
| `leader-killed` | skipped | 46.0 | 12.33 | 0/6 | 258/1565 | 167,826 | 2 | 10.9; 512 | failed lost_frames unfounded_refusal |
| | skipped | 23.2 | 12.77 | 0/6 | 87/1477 | 44,107 | 5 | 13.3; 421 | failed lost_frames unfounded_refusal |
| | skipped | 35.0 | 12.49 | 0/6 | 221/1371 | 164,781 | 2 | 13.0; 528 | failed lost_frames unfounded_refusal |
| | skipped | 0.4 | 8.52 | 0/6 | 0/1428 | 0 | 0 | 2.2; 33 | passed |
| | skipped | 0.7 | 9.50 | 0/6 | 3/1540 | 0 | 0 | 3.2; 40 | passed |
| | made | 18.3 | 11.56 | 0/6 | 227/1568 | 86,618 | 4 | 20.3; 441 | failed lost_frames |
| | made | 23.7 | 12.46 | 0/6 | 376/1477 | 75,016 | 35 | 8.3; 428 | failed lost_frames unfounded_refusal |
| | made | 0.2 | 7.98 | 0/6 | 0/1371 | 0 | 0 | 1.4; 40 | passed |
| | made | 0.7 | 9.02 | 0/6 | 0/1426 | 0 | 0 | 2.1; 29 | passed |
| | made | 1.9 | 10.04 | 0/6 | 7/1542 | 0 | 1 | 4.2; 12 | passed |

**This neither shows the guess nor rules it out.** The host starved 12 of the 20 runs. In the other eight the disk was quick, and few takes failed either way.
The nodes made about 4,300 syncs in the calm `match-day`, beside the log's 7,800, and left the log's times as they were. The first machine's disk was not timed.

No frame was misaligned in the starved runs either, but one rescheduled take needed 18.5 s. The reasons behind `unfounded_refusal` were not read. [On 44 machines](where-the-time-goes.md#what-the-merge-cost) it came from the rule against floods.

The next step is to run a124d363 and both of these variants in turn, with the syncs timed, on a machine that shows the misses.

## Again at e843fb96

Since 29b4201c the release has gained hedged requests, quicker failover, the shedding of outputs, users and regions. So e843fb96 ran in turn with a124d363, by [the same method](#beside-a124d363),
on another such machine, with seeds 931181 to 931183 in order. Each build played the three drills, and then the other did. `squeezed` was not run, and syncs were not timed.

**Two calm pairs meet the aim, and the third cannot tell.** The calm pairs broke no promise, on 1.08 and 0.94 times the cores. The host starved e843fb96's third turn, which the judge failed, on 2.06 times the cores.
With that run the medians are 9.37 and 7.96 cores, or 1.18 times. a124d363's own runs differ by 15%, so a cost of a tenth is still not ruled out.

No run is left out, and no report has a misaligned frame. The columns are as above.

| Drill | Build | Withheld, s | Cores | MiB | Clean, % | Big salvos | Small salvos | Singles | Rescheduled | Split | The judge |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `match-day --seconds 30` | a124d363 | 0.3 | 8.65 | 4780 2030 | 100 | 0/15 46.5 55.0 55.0 | 0/1000 27.3 46.5 58.2 | 0/1440 21.3 38.2 48.9 | 0/0 | 0 | passed |
| | a124d363 | 0.3 | 7.96 | 4695 1976 | 100 | 0/15 46.4 52.9 52.9 | 0/1016 27.7 46.7 50.8 | 0/1444 21.0 38.8 48.8 | 0/0 | 0 | passed |
| | a124d363 | 0.5 | 7.54 | 4704 1977 | 100 | 0/15 41.9 50.5 50.5 | 0/1025 27.2 47.8 50.0 | 0/1467 20.7 37.7 49.0 | 0/0 | 0 | passed |
| | e843fb96 | 0.7 | 9.37 | 5193 2253 | 99.99930 | 0/15 39.0 53.6 53.6 | 1/1000 28.7 47.8 52.7 | 0/1440 21.1 36.6 57.5 | 0/1 65.2 65.2 65.2 | 0 | passed |
| | e843fb96 | 0.3 | 7.46 | 4800 2068 | 100 | 0/15 39.9 51.6 51.6 | 2/1016 27.9 46.9 60.1 | 2/1446 20.9 37.3 42.2 | 0/4 61.9 74.4 74.4 | 0 | passed |
| | e843fb96 | 370.2 | 15.52 | 7100 3673 | 69.35 | 8/15 46.5 144.1 144.1 | 491/1025 29.8 1176.5 2225.8 | 656/1468 23.2 1068.3 4848.6 | 72/275 4027.4 8816.9 9137.9 | 20 | failed muted replaced_late unasked |
| `leader-killed` | a124d363 | 0.3 | 9.25 | 4693 1951 | 100 | 0/6 80.3 92.0 92.0 | 0/1017 28.7 53.0 74.9 | 0/1514 21.6 43.1 88.5 | 0/0 | 0 | passed |
| | a124d363 | 0.2 | 8.63 | 4750 1996 | 100 | 0/6 82.5 95.9 95.9 | 0/1046 28.0 66.0 129.2 | 0/1494 21.8 65.1 187.2 | 0/0 | 0 | passed |
| | a124d363 | 2.9 | 8.14 | 4643 1906 | 100 | 0/6 68.5 94.3 94.3 | 0/1043 28.6 62.5 84.4 | 1/1524 22.9 49.0 96.2 | 0/1 49.4 49.4 49.4 | 0 | passed |
| | e843fb96 | 0.3 | 9.78 | 4699 1956 | 100 | 0/6 85.6 97.6 97.6 | 0/1017 28.6 60.3 79.5 | 1/1515 22.9 43.3 85.6 | 0/1 92.9 92.9 92.9 | 0 | passed |
| | e843fb96 | 0.3 | 8.96 | 4738 1971 | 100 | 0/6 92.6 106.4 106.4 | 1/1046 27.9 58.8 88.6 | 1/1493 22.9 45.6 76.8 | 0/2 54.2 77.6 77.6 | 0 | passed |
| | e843fb96 | about 400 | | | | | | | | | no readable report |
| `leader-frozen` | a124d363 | 0.3 | 9.24 | 4722 1998 | 100 | 1/6 126.8 254.3 254.3 | 4/1017 29.6 232.8 252.0 | 8/1514 22.3 229.5 234.8 | 0/13 77.8 294.8 294.8 | 0 | passed |
| | a124d363 | 0.3 | 9.07 | 4840 2072 | 100 | 1/6 135.2 244.6 244.6 | 0/1046 27.8 234.8 247.4 | 0/1494 21.7 229.6 236.8 | 0/1 294.7 294.7 294.7 | 0 | passed |
| | a124d363 | 2.7 | 8.99 | 4875 2103 | 100 | 0/6 185.5 255.4 255.4 | 23/1043 30.9 239.4 261.6 | 40/1525 24.0 232.3 257.3 | 4/61 183.0 368.1 368.1 | 4 | passed |
| | e843fb96 | 0.2 | 9.26 | 4805 2058 | 100 | 0/6 121.0 132.5 132.5 | 0/1017 29.0 87.8 123.1 | 1/1515 23.5 59.1 124.2 | 0/1 73.3 73.3 73.3 | 0 | passed |
| | e843fb96 | 0.2 | 8.38 | 4889 2123 | 100 | 0/6 158.8 170.3 170.3 | 0/1046 28.8 115.6 160.9 | 0/1493 21.2 81.5 145.3 | 0/0 | 0 | passed |
| | e843fb96 | 141.6 | 19.79 | 6748 3337 | 90.14 | 3/6 331.4 2204.5 2204.5 | 399/1043 1000.2 3720.3 4724.9 | 702/1525 853.9 3698.8 4489.6 | 79/808 2278.0 5608.1 6295.8 | 55 | failed lost_frames |

The calm runs miss the aims for take time, except that no big salvo fails when the leader is struck.

| Calm runs | Aim, ms | a124d363 | e843fb96 |
|---|---|---|---|
| `match-day`: big salvos' p99 | 46 | 51 to 55 | 52 to 54 |
| singles' p99 | 33 | 38 to 39 | 37 |
| `leader-killed`: the slowest take | 100 | 92 to 187 | 98 to 106 |
| `leader-frozen`: the slowest take | 100 | 295 to 368 | 133 to 170 |

Far fewer takes missed than in 29b4201c. That does not show a fix, since 29b4201c too missed few or none in the calm runs of its second machine.

### The starved runs

The machine's CPUs waited 908 s for the host's during e843fb96's third turn, 6 s during a124d363's just before it, and about 1 s in each other turn. a124d363 was never starved, so these runs compare nothing.

- `match-day` had 17,366 `muted`, 19 `unasked` and 3 `replaced_late`. The first `muted` was a shed output. 1,720,003 frames were shed, 1,427,374 late and 374,825 skipped.
  **359 frames were counted as `wrong_source`.** That fits [a registry too busy to answer lookups](bugs/judge-lacks-a-collapsed-registrys-word.md), but `unasked` can hide a real fault, and these were not traced.
- `leader-killed` left a report that was not JSON, probably an empty one because each drill was stopped after 65 s. Its exit code was not kept. Its time withheld is what the other two leave of the 908 s.
- `leader-frozen` had 73 `lost_frames`, with 411,236 frames late.

The runs' folders were not kept.

## Again at 556414c2

556414c2 adds [pages](pages.md), picked frames, twins, fallbacks and bookings. It ran in turn with a124d363 by [the same method](#beside-a124d363), on another such machine, with seeds 143101 to 143103 in order.
Each build played Small National and the three drills, and then the other did. The build of 556414c2 also had [the switches of another trial](pages.md#why-small-national-collapses), none of them set.
No run is left out, and no frame was misaligned.

| Drill | Build | Withheld, s | Cores | MiB | Clean, % | Big salvos | Small salvos | Singles | Rescheduled | Split | The judge |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `match-day --seconds 50` | a124d363 | 1.2 | 7.73 | 4772 2033 | 100 | 0/25 43.5 50.9 50.9 | 0/1662 27.8 46.3 50.0 | 0/2357 21.0 35.3 45.8 | 0/0 | 0 | passed |
| | a124d363 | 0.4 | 6.98 | 4721 1998 | 100 | 0/25 40.1 49.9 49.9 | 0/1662 27.4 45.4 49.5 | 0/2583 20.6 35.5 52.8 | 0/0 | 0 | passed |
| | a124d363 | 0.9 | 7.71 | 5026 2181 | 100 | 0/25 43.3 54.0 54.0 | 6/1677 27.7 47.3 51.2 | 8/2431 21.0 36.9 75.9 | 0/13 82.9 117.6 117.6 | 0 | passed |
| | 556414c2 | 1.2 | 6.54 | 5102 2027 | 100 | 0/25 40.6 48.0 48.0 | 0/1662 27.1 46.2 52.1 | 0/2357 21.2 34.5 48.4 | 0/0 | 0 | passed |
| | 556414c2 | 0.6 | 6.40 | 5118 2031 | 100 | 0/25 40.0 49.8 49.8 | 0/1662 27.5 45.4 49.4 | 0/2583 20.6 35.5 52.7 | 0/0 | 0 | passed |
| | 556414c2 | 0.7 | 6.37 | 5061 1981 | 100 | 0/25 43.4 52.0 52.0 | 1/1677 27.3 45.5 49.2 | 0/2431 20.9 34.6 46.7 | 0/1 57.1 57.1 57.1 | 0 | passed |
| `leader-killed` | a124d363 | 60.1 | 16.27 | 5918 2651 | 98.77 | 2/6 171.7 188.2 188.2 | 70/1027 59.1 532.1 1115.3 | 94/1508 47.3 570.4 1001.2 | 10/164 399.4 1624.4 1679.3 | 8 | failed lost_frames |
| | a124d363 | 0.2 | 7.33 | 4610 1889 | 100 | 0/6 72.6 93.0 93.0 | 0/1037 27.6 60.8 183.4 | 0/1594 22.2 55.1 226.8 | 0/0 | 0 | passed |
| | a124d363 | 0.3 | 8.12 | 4618 1889 | 100 | 0/6 83.5 85.9 85.9 | 0/1024 27.9 54.6 156.4 | 0/1519 22.5 49.0 102.0 | 0/0 | 0 | passed |
| | 556414c2 | 0.2 | 7.02 | 5064 1965 | 100 | 0/6 84.2 92.1 92.1 | 0/1027 27.6 53.4 79.7 | 1/1509 22.3 54.2 85.4 | 0/1 62.3 62.3 62.3 | 0 | passed |
| | 556414c2 | 0.3 | 7.23 | 5014 1931 | 100 | 0/6 85.7 92.2 92.2 | 0/1037 27.6 60.2 83.7 | 1/1594 22.2 53.9 86.8 | 0/1 52.4 52.4 52.4 | 0 | passed |
| | 556414c2 | 0.4 | 7.57 | 5016 1929 | 100 | 0/6 87.6 91.8 91.8 | 0/1024 28.0 52.3 63.4 | 0/1521 22.2 52.8 82.0 | 0/0 | 0 | passed |
| `leader-frozen` | a124d363 | 5.9 | 9.12 | 4778 2040 | 100 | 1/6 157.5 162.8 162.8 | 0/1027 29.6 242.5 253.0 | 1/1507 23.9 236.7 245.8 | 0/2 73.8 302.0 302.0 | 0 | passed |
| | a124d363 | 0.2 | 7.44 | 4700 1967 | 100 | 0/6 122.8 241.0 241.0 | 0/1037 28.1 242.8 250.8 | 0/1591 21.9 234.7 255.9 | 0/0 | 0 | passed |
| | a124d363 | 0.6 | 8.35 | 4800 2050 | 99.99999 | 0/6 167.1 171.3 171.3 | 1/1024 30.1 235.4 240.4 | 3/1521 22.9 231.4 238.7 | 0/4 81.3 284.1 284.1 | 0 | failed lost_frames |
| | 556414c2 | 0.6 | 7.17 | 5136 2031 | 100 | 0/6 171.2 192.0 192.0 | 0/1027 28.8 138.9 157.1 | 0/1509 22.2 144.1 170.2 | 0/0 | 0 | passed |
| | 556414c2 | 0.5 | 7.10 | 5092 2006 | 100 | 0/6 168.8 186.6 186.6 | 1/1037 28.7 144.8 168.1 | 8/1592 22.8 139.3 177.1 | 0/8 121.5 198.6 198.6 | 0 | passed |
| | 556414c2 | 0.3 | 7.18 | 5106 2011 | 100 | 0/6 142.6 160.6 160.6 | 0/1024 28.6 88.1 143.8 | 6/1522 23.1 93.2 125.7 | 0/6 78.8 86.7 86.7 | 0 | passed |

**Only the aims for a killed leader, and for failed big salvos, are met.** Calm take times are as they were, on fewer cores.

| | Aim | a124d363 | 556414c2 |
|---|---|---|---|
| `match-day`: the slowest of 75 big salvos, ms | a p99 of 46 | 54 | 52 |
| singles' p99, ms | 33 | 35.3 to 36.9 | 34.5 to 35.5 |
| cores, as a ratio in each pair | 0.75 | | 0.85, 0.92, 0.83 |
| `leader-killed`: the slowest take of each run, ms | 100 | 1,679 (starved), 227, 156 | 92, 92, 92 |
| `leader-frozen`: the same | 100 | 302, 256, 284 | 192, 199, 161 |

- 75 salvos are too few for a p99, which needs 1,000.
- With the leader frozen, 14 of 4,623 singles missed their frame, against a124d363's 4 of 4,619. And e843fb96, on another machine, had needed only 133 to 170 ms. The two were not run in turn.
- The host starved none of these runs of 556414c2, so they say nothing of [the starved runs](#the-starved-runs).

## Again at 036265d2

036265d2 keeps far sources [on standby](standby.md) by default. It ran in turn with a124d363 by [the same method](#beside-a124d363), on another such machine, with seeds 175201 to 175203 in order.
In each turn a124d363 played only `match-day`, to save time, and 036265d2 then played its four drills. The metered one is `match-day` with `metered = true` on the links from the core to the venues and rooms, which turns standby off.
No run is left out, and no frame was misaligned.

| Drill | Build | Withheld, s | Cores | MiB | Clean, % | Big salvos | Small salvos | Singles | Rescheduled | Split | The judge |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `match-day --seconds 50` | a124d363 | 1.9 | 8.20 | 4802 2056 | 100 | 0/25 45.8 53.5 53.5 | 0/1662 28.0 46.5 49.7 | 1/2517 21.1 37.0 48.5 | 0/1 51.6 51.6 51.6 | 0 | passed |
| | a124d363 | 1.4 | 7.70 | 4765 2033 | 100 | 0/25 39.4 51.6 51.6 | 0/1651 28.4 47.9 57.3 | 0/2416 21.1 36.6 49.2 | 0/0 | 0 | passed |
| | a124d363 | 0.6 | 7.44 | 4762 2036 | 100 | 0/25 40.3 54.4 54.4 | 4/1656 27.3 47.0 54.7 | 9/2502 21.0 34.9 45.9 | 0/13 87.1 96.8 96.8 | 0 | passed |
| | 036265d2 | 1.1 | 6.91 | 5156 2060 | 100 | 0/25 45.6 53.3 53.3 | 0/1662 25.9 36.1 41.5 | 0/2515 21.1 31.9 45.8 | 0/0 | 0 | passed |
| | 036265d2 | 1.1 | 6.92 | 5250 2053 | 100 | 0/25 46.4 58.4 58.4 | 1/1651 26.2 36.8 52.5 | 2/2416 20.7 31.3 42.2 | 0/2 58.3 93.0 93.0 | 0 | passed |
| | 036265d2 | 0.8 | 6.48 | 5114 2016 | 100 | 0/25 44.8 56.6 56.6 | 0/1656 25.5 35.5 44.1 | 0/2502 20.5 30.8 37.7 | 0/0 | 0 | passed |
| metered, `--seconds 25` | 036265d2 | 0.8 | 6.67 | 5140 2036 | 100 | 0/13 43.4 51.9 51.9 | 0/805 26.4 45.0 49.1 | 0/1251 21.2 38.0 47.9 | 0/0 | 0 | passed |
| | 036265d2 | 0.9 | 6.74 | 5138 2042 | 100 | 0/13 43.1 52.8 52.8 | 0/799 27.4 46.6 49.7 | 0/1267 21.7 35.4 52.9 | 0/0 | 0 | passed |
| | 036265d2 | 0.5 | 6.41 | 5122 2025 | 100 | 0/13 45.0 51.8 51.8 | 2/819 27.2 45.5 59.4 | 0/1238 20.6 34.6 47.9 | 0/2 86.1 87.9 87.9 | 0 | passed |
| `leader-killed` | 036265d2 | 0.4 | 7.50 | 5032 1938 | 100 | 0/6 83.6 100.4 100.4 | 0/1010 26.8 54.7 88.2 | 1/1594 22.6 58.9 92.9 | 0/1 71.0 71.0 71.0 | 0 | passed |
| | 036265d2 | 0.3 | 7.54 | 5084 1975 | 100 | 0/6 80.2 96.0 96.0 | 0/1018 26.3 45.1 63.4 | 1/1515 21.5 43.8 63.4 | 0/1 53.3 53.3 53.3 | 0 | passed |
| | 036265d2 | 0.5 | 7.42 | 5066 1963 | 100 | 0/6 83.2 94.7 94.7 | 1/1025 26.8 63.3 84.0 | 3/1622 22.6 55.0 88.2 | 0/4 54.7 80.2 80.2 | 0 | passed |
| `leader-frozen` | 036265d2 | 1.3 | 7.40 | 5110 2017 | 100 | 0/6 97.5 104.3 104.3 | 0/1010 27.8 63.3 92.0 | 0/1593 22.6 64.1 96.8 | 0/0 | 0 | passed |
| | 036265d2 | 0.4 | 7.54 | 5104 2010 | 100 | 0/6 92.3 103.4 103.4 | 0/1018 26.4 61.1 74.0 | 2/1516 21.4 59.8 85.5 | 0/2 52.9 53.4 53.4 | 0 | passed |
| | 036265d2 | 0.4 | 7.01 | 5143 2040 | 100 | 0/6 94.6 105.6 105.6 | 0/1025 26.6 89.4 111.9 | 2/1621 22.1 68.9 101.0 | 0/2 52.5 53.3 53.3 | 0 | passed |

**Only the aims for singles, and for failed big salvos, are met.** Calm big salvos were slower than a124d363's in two pairs of three.

| | Aim | a124d363 | 036265d2 |
|---|---|---|---|
| `match-day`: the slowest of 75 big salvos, ms | a p99 of 46 | 54.4 | 58.4 |
| singles' p99, ms | 33 | 34.9 to 37.0 | 30.8 to 31.9 |
| cores, as a ratio in each pair | 0.75 | | 0.84, 0.90, 0.87 |
| the leader killed or frozen: big salvos failed | none | not run | 0 of 36 |
| `leader-killed`: the slowest take of each run, ms | 100 | not run | 100.4, 96.0, 94.7 |
| `leader-frozen`: the same | 100 | not run | 104.3, 103.4, 111.9 |

- 556414c2, on another machine, needed 92 ms with the leader killed and 161 to 199 with it frozen. The two were not run in turn.
- The p99s leave out failed takes, which in `match-day` were at most 0.4% of a run's singles, and 0.1% for 036265d2.
- In 036265d2's second `match-day`, three takes failed but only two have a time as rescheduled. The third was not traced.

### Standby alone

| 036265d2 | Metered | With standby |
|---|---|---|
| singles' p99, ms | 38.0, 35.4, 34.6 | 31.9, 31.3, 30.8 |
| small salvos' p99, ms | 45.0, 46.6, 45.5 | 36.1, 36.8, 35.5 |
| big salvos' median, ms | 43.4, 43.1, 45.0 | 45.6, 46.4, 44.8 |
| the slowest big salvo, ms | 51.9, 52.8, 51.8 | 53.3, 58.4, 56.6 |
| cores | 6.67, 6.74, 6.41 | 6.91, 6.92, 6.48 |

Standby takes 4 to 6 ms off singles' p99 and 9 to 10 off small salvos', for 1% to 4% more cores. The metered runs were half as long, so they had fewer chances of a slow salvo, and their cores compare only roughly.

**Big salvos gain nothing, and may lose 2 ms.** The simulation had promised them [16 ms at the median](standby.md#the-cheapest-part-that-gains), but its salvos had 100 routes and these have 500.
The cause was not traced. In [an earlier run with every source named](standby.md#who-decides), the entry set the frame and not the media.
