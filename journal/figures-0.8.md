# What 0.8.0's fixes cost: earlier runs

[The manual](#the-runs-of-the-release) has the current figures. These are from earlier builds of 0.8.0.

## Short drills

These are three runs each of `fabric-lab drill NAME --seed 1`, of 0.7.0 and 0.8.0 in turn. A range covers the three runs, and times are in milliseconds.
`many-nodes` overloads this machine: in both releases, every run was stopped after 70 s with no report.

| Drill | Release | Big salvos failed | Their median | Singles failed | Their median | Clean frames, % | Cores | `pss_mib` |
|---|---|---|---|---|---|---|---|---|
| `match-day`, 12 s | 0.7.0 | 0 of 18 | 39 to 41 | 1 of 1,728 | 23 to 24 | 100 | 10.5 to 11.9 | 1,519 to 1,542 |
| | 0.8.0 | 0 of 18 | 39 to 42 | 2 of 1,728 | 23 to 24 | 99.993 to 100 | 11.7 to 12.1 | 1,585 to 1,642 |
| `leader-killed`, 18 s | 0.7.0 | 1 of 18 | 80 to 99 | 20 of 4,499 | 24 to 25 | 99.998 to 100 | 11.3 to 12.9 | 1,470 to 1,479 |
| | 0.8.0 | 0 of 18 | 87 to 91 | 10 of 4,502 | 25 to 26 | 99.985 to 99.996 | 12.6 to 13.4 | 1,576 to 1,643 |
| `squeezed --cpus 12`, 8 s | 0.7.0 | 2 of 12 | 61 to 109 | 18 of 1,176 | 27 to 32 | 99.71 to 99.92 | 8.6 to 9.2 | 1,674 to 1,709 |
| | 0.8.0 | 3 of 12 | 73 to 103 | 17 of 1,176 | 24 to 36 | 99.71 to 99.92 | 8.9 to 9.1 | 1,737 to 1,800 |

`leader-killed` has since had [a fix](bugs/losing-a-replica-makes-frames-late.md). With it 0.8.0 had 59, 4,345 and 62 late frames, and 0.7.0 64, 12 and 126. The host stalled 26 times in the worst run.
The judge passed only 0.7.0's runs of `match-day`, which one late frame fails.
Three more runs of 0.8.0 had 0, 4 and 146 late frames, of 5.4 million each. On another such machine it had 597, 461 and 1,281, and 0.7.0 604, 9 and 250.

## Drills of the default length

These are three runs each of `fabric-lab drill NAME --seed 1`, of 0.7.0 and of commit b15ac4b8, which used 4% more memory.

| Drill | Build | The judge passed | Late frames in each run | Cores |
|---|---|---|---|---|
| `match-day`, 27 million frames | 0.7.0 | 2 of 3 | 276; 1; 0 | 10.8 to 12.4 |
| | b15ac4b8 | 3 of 3 | 42; 0; 38 | 11.4 to 12.5 |
| `leader-killed`, 8.1 million frames | 0.7.0 | 0 of 3 | 248; 1; 183 | 11.6 to 13.0 |
| | b15ac4b8 | 0 of 3 | 1; 287; 25 | 13.1 to 15.9 |

In `leader-killed`, 4 salvos and 20 takes failed on 0.7.0. On b15ac4b8 no salvo failed, and 33 takes did.

## Twelve CPUs

These are the shares of clean frames in `squeezed --cpus 12 --seed 1 --seconds 8`. Runs on one line were on one machine.

| Machine | Runs |
|---|---|
| first | 0.7.0: 97, 75 and 99.95%. 2c89580e: 37, 53 and 41% |
| second | c7579155: 0.03, 16 and 31%. 9c9311ba: 65, 49 and 41% |
| third | b2d49fba: 40 and 22%. 1ca2a959: 22%, and 99.998% on 16 CPUs. On 10, no replica came to lead |

b2d49fba had over 99.7% on an earlier machine. So 12 CPUs are at the edge, and 0.8.0 goes over it sooner than 0.7.0. [The reports of lost frames](bugs/reports-of-lost-frames-feed-an-overload.md) are the likeliest cause.

Six of the nine collapsed runs whose causes were read had `wrong_source` frames, up to 7,016 of 3.6 million. [The judge lacked the registry's word](bugs/judge-lacks-a-collapsed-registrys-word.md) for such cuts, in every later run that could be checked. The three runs on the third machine misaligned nothing.

These are the runs on the first machine in full, of 0.7.0 and 2c89580e. [The cause has since been traced, and lessened](bugs/reports-of-lost-frames-feed-an-overload.md).

| Drill | Release | Big salvos failed | Their median | Singles failed | Their median | Clean frames, % | Late frames | Cores | `pss_mib` | Withheld, s | The judge passed |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `squeezed --cpus 12`, 8 s, 3.6 million | 0.7.0 | 6 of 12 | 118; failed; 86 | 131 of 1,176 | 28 to 48 | 97.1; 75.1; 99.95 | 33,734; 120,720; 1,040 | 8.8 to 9.7 | 1,667 to 1,952 | 0.02 to 0.04 | 0 of 3 |
| | 0.8.0 | 11 of 12 | failed | 772 of 1,176 | failed; 455; failed | 37.4; 52.7; 40.6 | 203,994; 133,843; 163,637 | 10.2 to 10.5 | 2,892 to 3,297 | 0.02 to 0.03 | 0 of 3 |

## The runs of the release

These are three runs each of `fabric-lab drill NAME --seed 1 --seconds S`, of release builds of 0.7.0 (a498824d) and 0.8.0 (2c89580e) in turn, on one virtual machine with 32 AMD EPYC cores.
A range covers the three runs, a list gives them in order, and medians are in milliseconds. A median is "failed" if over half of the takes failed. Time withheld is the steal time of `/proc/stat`, over the whole drill.

| Drill | Release | Big salvos failed | Their median | Singles failed | Their median | Clean frames, % | Late frames | Cores | `pss_mib` | Withheld, s | The judge passed |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `match-day`, 12 s, 5.4 million frames | 0.7.0 | 0 of 18 | 46 to 48 | 1 of 1,728 | 23 to 24 | 99.99998 to 100 | 1; 0; 0 | 11.5 to 12.4 | 1,539 to 1,561 | 0.35 to 1.34 | 2 of 3 |
| | 0.8.0 | 0 of 18 | 42 to 47 | 1 of 1,728 | 23 to 24 | 99.997 to 100 | 173; 0; 42 | 11.8 to 12.1 | 1,602 to 1,677 | 0.25 to 0.41 | 1 of 3 |
| `leader-killed`, 18 s, 8.1 million | 0.7.0 | 4 of 18 | 89 to 106 | 15 of 4,500 | 24 to 25 | 99.995 to 100 | 0; 348; 397 | 12.1 to 12.8 | 1,468 to 1,486 | 0.31 to 0.60 | 1 of 3 |
| | 0.8.0 | 0 of 18 | 87 to 101 | 22 of 4,499 | 25 | 99.999 to 100 | 0; 0; 90 | 12.9 to 14.0 | 1,554 to 1,596 | 0.41 to 0.64 | 2 of 3 |

**On 12 CPUs, neither release carries Larkspur reliably.** These are four runs each of `squeezed --cpus 12`, of 8 s, in turn on another such machine. The judge passed none.

| Release | Clean frames, % | Runs with `muted` | Cores | `pss_mib` |
|---|---|---|---|---|
| 0.7.0 | 40.9; 99.7; 86.6; 40.4 | 2 | 9.4 to 10.5 | 1,720 to 2,360 |
| 0.8.0 | 79.5; 47.1; 86.5; 87.2 | 1 | 9.9 to 10.5 | 2,102 to 2,983 |

Six more runs of 0.8.0, on a third machine, had 27, 58, 94, 99.9, 99.7 and 9% clean. The earlier runs have lost from under 0.3% to nearly all, so the machine matters. Nodes' reports of lost frames [add to an overload](bugs/reports-of-lost-frames-feed-an-overload.md). A simulated quarter of Larkspur starts on 1.6 CPUs with either release, and not on 1.5.

With all 32 CPUs, 0.8.0 takes about 6% more memory, and about 6% more CPU in `leader-killed`. One late frame can fail a `match-day` this short. The failed runs of `leader-killed` were for late frames (`lost_frames`).
`many-nodes` overloads such a machine: in 0.7.0 and in an earlier build of 0.8.0, every run was stopped after 70 s with no report.
