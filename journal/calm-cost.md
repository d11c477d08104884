# What a calm match day costs against 0.6.0

Small runs on a crowded host suggested that the work for 0.7.0 had added 25 to 40% to the CPU. At full size the medians rose by 2% on one host and 7% on another.
Takes are slower and fail more often, so the aim of being no worse than 0.6.0 is missed.

These are all the timed runs of `fabric-lab drill match-day --seconds 30`, in order, on two 32-core virtual machines. Each has 15 salvos and 1,448 singles.
Withheld CPU covers the whole command, which for the first two rows includes a short run for a profile.

| Host | Commit | Cores | Withheld, s | Clean, % | Salvos: failed, p50, p99 ms | Singles: failed, p50, p99 ms | MiB |
|---|---|---|---|---|---|---|---|
| A | 0.6.0 | 11.14 | 0.74 | 100 | 0, 48.1, 56.2 | 0, 21.1, 38.4 | 2,672 |
| A | 9833c16b | 12.21 | 0.98 | 99.9980 | 0, 48.6, 62.3 | 0, 22.2, 43.0 | 3,444 |
| A | 0.6.0 | 11.66 | 0.77 | 99.9970 | 0, 47.0, 53.1 | 0, 20.7, 38.8 | 2,671 |
| A | 9833c16b | 11.32 | 0.26 | 99.9976 | 1, 51.3, none | 0, 22.0, 41.3 | 3,443 |
| A | 0.6.0 | 10.72 | 0.34 | 99.9997 | 0, 48.3, 56.4 | 0, 20.9, 40.1 | 2,680 |
| A | 9833c16b | 11.07 | 0.24 | 99.9999 | 0, 46.5, 53.9 | 0, 21.5, 40.1 | 3,411 |
| B | 0.6.0 | 11.30 | 2.41 | 99.9999 | 0, 43.0, 53.1 | 0, 21.5, 36.4 | 2,691 |
| B | changed | 12.34 | 3.02 | 99.9999 | 0, 44.8, 57.4 | 3, 23.3, 42.3 | 3,456 |
| B | 0.6.0 | 11.51 | 2.05 | 99.9999 | 0, 40.5, 50.5 | 1, 21.4, 38.2 | 2,687 |
| B | changed | 12.33 | 3.72 | 99.99998 | 1, 53.4, none | 7, 24.0, 56.8 | 3,445 |
| B | 0.6.0 | 11.98 | 5.83 | 99.9995 | 0, 51.0, 56.3 | 1, 21.2, 38.1 | 2,757 |
| B | changed | 11.86 | 2.60 | 99.9989 | 0, 44.6, 57.7 | 5, 22.8, 46.3 | 3,424 |

"Changed" is a slightly later commit with these two changes. Neither shows in the whole plant's figures.

| Change | Found by | Gain by itself |
|---|---|---|
| `read_runs` writes each run in place | 326 samples against 178, of about 21,000. GCC built the run on the stack with narrow stores, and copied it with wide loads | 10.6 to 3.0 ns a label, in a loop over one cached datagram at `-O3`. At most 1% of the plant |
| `TrunkQueue::add` is always inline | it had become a call, with 446 samples. With `RouterRole::on_trunk` that made 1,932 against 1,711 | not measured |

## What is left

- On host B, the failed takes that were looked at had left a replica 9 to 26 ms behind time, most of them between 9.6 and 10 s into the run. [The causes](late-takes.md) have since been traced.
- The 750 MiB more matches 48 routers that each keep `Backlog::kMostBytesPastUse`, 16 MiB. No run without it was made, so its cost in CPU is unknown. It serves nodes that wake late, and stays.
- `Playout::gather` rose from 58 samples to 213, while `Punctuality` fell by about as much.
- The meters, the repair scans and changes of a link's figures were suspected too. None is high in the profile: `Forwarder::serve` had 81 samples against 37, `Paths::deviation` 34 and `LossMeter::add` 18.
