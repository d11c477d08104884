# Baseline

The tag `baseline` is commit `10c16d8`: the first that runs the main job end to end with its manual, journal and checks complete.
Later versions are measured against it. It already holds the tuning in [cores.md](cores.md) and [stalls.md](stalls.md).

`build/fabric-lab drill match-day --seconds 60 --seed 77`, on an idle 32-core Zen 5 virtual machine:

| | |
|---|---|
| broken promises | none |
| clean frames | 99.9931% of 27 million; 99.90% at the worst destination |
| 500-route salvos | 30, none failed; p50 47.2 ms, worst 59.5 |
| single takes in the room | 2,387, none failed; p50 22.6 ms, p99 33.4 |
| cores | 9.93 |
| memory | 4,460 MiB as the sum of peaks; 2,796 with shared pages counted once |

Three runs of 30 s just before it failed 2 of 45 salvos, so this run was a good one.

Commit `4b385d3` ran the whole plant before most of that tuning. On 32 Zen 3 cores, in three runs of 25 s, it took 17.5 to 18.7 cores,
with salvo medians of 57 to 60 ms and worst salvos of 67 to 87.

## Baseline and `e719680` in turn, on a machine that was too slow

The aim was a p99 over 1,000 salvos. `bench/match_day.py --runs 1 --seconds S` ran on fresh seeds, for 40 s at `baseline` and 404 s at
`e719680`, alternately, five times each. The virtual machine had 32 Zen 3 cores and ran nothing else, but shared its host. "Withheld" is the
time that its CPUs, summed, waited for the host's. **No p99 came of it.**

| `baseline`, seed | Withheld, s | Cores | MiB resident, shared once | Launch, s | Clean, worst destination | Salvos failed | Singles in the room failed | Violations |
|---|---|---|---|---|---|---|---|---|
| 551852560 | 50.7 | 21.7 | 5,878, 4,269 | 4.6 | 57.8%, 42.6% | 19 of 20 | 871 of 1,517 | 22,870 `muted` |
| 253975325 | 22.3 | 20.0 | 5,426, 3,815 | 1.8 | 73.6%, 60.6% | 16 of 20 | 463 of 1,491 | 7,127 `muted` |
| 647202999 | 49.0 | 23.9 | 5,606, 3,997 | 1.9 | 35.9%, 15.1% | 19 of 20 | 1,066 of 1,478 | 37,624 `muted`, 1 `lost_change` |
| 88726168 | 5.7 | 17.8 | 5,057, 3,448 | 1.7 | 83.9%, 66.7% | 13 of 20 | 314 of 1,605 | 2,800 `muted` |
| 508162154 | 1.2 | 19.7 | 5,336, 3,723 | 1.8 | 72.3%, 56.4% | 17 of 20 | 465 of 1,502 | 9,143 `muted` |

Pooled, 84 of 100 salvos failed, with all 10 cold ones, and 3,179 of 7,593 singles in the room. No frame was misaligned. The last run lost
almost no CPU time and still failed, so withheld time is not the whole cause: the same code takes 10 cores on Zen 5. The `lost_change` was not studied.

Most figures of `e719680` were lost. Only the end of each run's output was kept, and a histogram in 1 ms bins came last, on the wrong guess
that takes would span some 50 bins. They spanned hundreds. This is what is left:

| Run | Withheld, s | Wall time, s | CPUs busy as the host saw it, judge included | Slowest single in the room that did not fail |
|---|---|---|---|---|
| 1 | 595.9 | 447 | 22.0 | 15.5 s |
| 2 | 344.9 | 470 | 19.0 | 3.7 s |
| 3 | 362.8 | **stopped at 600** | 29.5 | no report |
| 4 | 122.8 | 439 | 17.8 | 1.9 s |
| 5 | 9.9 | 440 | 16.9 | under 1.15 s |

Why the third run did not end is unknown. With 29.5 CPUs busy on average, it may have stayed overloaded once it fell behind.
Next time, try the machine with a short run first, and print the summary last.

On an idle Zen 5 machine, in three runs of 30 s and one of 60, `baseline` failed 2 of 75 salvos and none of 5,766 singles in the room.

## Release 0.2.0 in turn with `baseline`

`bench/match_day.py --runs 1 --seconds 280`, three times on fresh seeds, in turn with 20 s of the tag `baseline`. The virtual machine had 32 AMD
EPYC (Zen 5) cores and ran nothing else, but shared its host. Withheld time is the kernel's count of stolen time. Bold figures miss their goal.

| | Must, goal | Run 1 | Run 2 | Run 3 | `baseline`, three runs |
|---|---|---|---|---|---|
| CPU seconds withheld by the host in that round | | 160 | 70 | 8 | |
| 500-route salvos that failed | | **3 of 140** | 0 of 140 | 0 of 140 | 3 of 20 (rounds 1 and 3) |
| their median and p99, ms | 90, 60 | 48.5, **infinite** | 48.7, 58.2 | 46.9, 58.0 | 54.0, infinite |
| single takes in the room that failed | | **608 of 11,127** | 16 of 11,075 | 1 of 11,006 | 1 of 1,500 (rounds 1 and 3) |
| their p99, ms | 60, 35 | **infinite** | 33.6 | 33.4 | 33.4 |
| clean frames | 99.999%, 100% | **95.24%** | **99.992%** | 100% | 99.967% to 99.981% |
| at the worst destination | 99.9%, 100% | **95.04%** | **99.971%** | 100% | 99.3% to 99.7% |
| broken promises | 0 | 0 | 0 | 0 | 0 |
| cores | 22, 12 | 11.4 | 11.0 | 10.1 | 9.8 to 13.4 |
| memory, GiB | 8, 3 | **4.3** | **4.1** | **4.1** | 4.5 to 4.8 |
| launch until all are live, s | 20, 8 | 1.4 | 1.6 | 1.3 | 2.0 to 2.1 |

Of those 420 salvos 3 failed, so there was still no p99 of 1,000. [The understudy](understudy.md) came of this.

## A thousand salvos, at last

Commit 0528c6f failed none of 1,005 on Zen 5, with 109 CPU seconds withheld, and none of 540 on Zen 3. [The manual](../docs/performance.md#match-day) has the current figures.
The p99 of 58 ms is the planner's own sum, of which 20 is the wait for the next frame, so only a shorter lead would move it.

On the same Zen 5 machine that morning, a run of 12 s took 6.2 cores, and these took 10.3 to 10.8. We put that down to the host's other tenants, and compare only runs that are taken in turn.
