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
