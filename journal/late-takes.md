# What held takes up on a calm Larkspur

Takes were slower than in 0.6.0 and [failed more often](calm-cost.md), and frames came late when a frozen leader woke.
`experiments/late-takes/spans.py add` puts probes wherever a replica's thread or disk may hold a take up, and `run DRILL` reports what they saw around each late take.

## Causes

We had suspected snapshots and checkpoints. A checkpoint took 1 to 4 ms, twice a run on each replica.

| Seen | Change |
|---|---|
| The leader spent 9 to 11 ms on a salvo of 500, and forecast its entry from before that. The margin took that for lateness with a tail, and grew to 22 to 26 ms. | The entry is forecast from the end of the work. The margin is now 6 to 10 ms. |
| A single take that was planned just before such a salvo left 17 ms late, and missed. | A big salvo waits up to 2 ms for the entry before it to be synced. |
| Each replica's first request took 13 to 17 ms. A profile showed the allocator merging what the as-run log's start-up events had left. | Events wait serialised. |
| A replica that woke hinted requests that others had long carried out, and its own old head starts were obeyed. | It catches up first, and old hints and head starts are ignored. |
| A node's turn then took 10 to 22 ms, for 2 to 4 of work. Its standby thread shared the spare CPUs with the replicas, which rank higher. | The thread that waits for it lends it its own CPU. |
| The leader seconded a follower's hints after its checks, though the frame counted on their leaving before. | It seconds them first. |

## Figures

These are all the runs, on 32 cores. Before and after are on different hosts, and [pipes](pipes.md) came between them, so the changes were not timed one by one. No big salvo failed.

| | Before | After, but for lending | After |
|---|---|---|---|
| `match-day`, 30 s: slowest of 15 salvos, ms | 63, 55, 57 | 57, 49 | 50, 51, 58 |
| its singles' p99; failed | 41, 42, 37; 1 | 38, 37; 0 | 37, 35, 45; 0 |
| `leader-frozen`: late frames | 504, 756 | 43, 3 | 0, 0 |
| its slowest take; small takes failed | 257, 293; 28 | 247, 253; 0 | 253, 244; 2 |
| `leader-killed`: late frames | 2, 99 | | 0 |
| its slowest big salvo; slowest take | 101, 105; the same | | 89; 182 |

Beside the first column, 0.6.0's slowest salvos were 68, 61 and 56 ms, and its singles' p99 41, 38 and 36, with one failed.
The last column's build needed stalls further apart to start writing ahead, and had `no-gain.patch`: huge pages for the replicas' heaps, and a preallocated write-ahead file for the as-run log.
Checks took 4 ms either way, and no fewer syncs were slow. Huge pages had saved a fifth in `surge_bench`.

## Links that change

In `slow-room`, old samples of lateness were added to links that had since been measured, and a salvo that was asked early was asked again in its turn.
An armed salvo's hints also stopped holding frames back before its frame. The slowest salvo was 181 to 295 ms on six seeds, and is 183 to 221 in the first 8 s of 18 fresh ones.
In three of those, a salvo that was sent within 0.12 s of the change failed.

In `lossy-planes`, a salvo 0.21 s after the loss began was not armed, and missed. Letting a meter speak after two or three gaps was still too late.
Some link nearby speaks sooner, so those beside it are now in doubt for 0.3 s.

## What is left

- For the first 3 s of a run the margins were 10 to 22 ms, as in the run with a p99 of 45. That has [since been fixed](figures-0.7.md#why-calm-takes-were-slower).
- A replica that has just restarted takes requests before it can pass them on. That is the take of 182 ms.
- A cold salvo's lead is 29 ms from the leader, by the seconded hints and by the media alike. A p99 of 46 needs about 26 in all.
