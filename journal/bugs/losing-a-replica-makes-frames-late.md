# Losing a replica made frames late

Found by a model that measured 0.8.0 beside 0.7.0.

**How it showed.** `leader-killed` lost 294 to 1,214 frames a run, against 1 to 146.

**Cause.** A replica's links go down and come back. Each change made every node find the paths of all its flows again, and judge every route's planes, on the thread that writes frames.

**Fix.** `Paths::version` leaves out a replica's links and lean. The registry, which times its own messages by them, reads `control_version`.

**Test.** `Paths.LosingAReplicaMakesNobodyGoOverItsFlows`.

## Measured

On a quiet 32-core virtual machine, with a temporary probe of each turn. The variants ran in turn, three times.

| `leader-killed`, 18 s | Late frames, of 8.1 million | Turns of over 5 ms that were mostly a poll's own work |
|---|---|---|
| 0.7.0 | 64; 12; 126 | |
| before | 365; 1,060; 703 | 75; 94; 107 |
| after | 59; 4,345; 62 | 2; 12; 15 |
| after, with no notes of what aired | 0; 322; 40 | 8; 34; 6 |

The host stalled 26 times in the run with 4,345, and at most 7 times in the others. On a second machine, under `perf record`, three runs after the fix had 448, 1,199 and 1,308, and one also had 302 marked frames.

## What is left

**Frames are late with no fault.** On that second machine, 12 s of `match-day` had 604, 9 and 250 on 0.7.0, and 597, 461 and 1,281 now. With no notes of what aired it had 1,932, 0 and 468,
so their syncs are not the cause. Nor is any lock or blocking call: at most two turns of over 5 ms in a run had slept, and none of those took over 8 ms.
The long turns are those of routers that take in media for 9 to 18 ms, and of nodes that are preempted. [Earlier work](late-frames-on-match-day.md) found no single cause either.

After some kills, a few media threads wake 30 to 40 ms late. An untested guess is that the kernel frees the dead replica's memory at its priority, which is above media's.
