# Losing the leader, and a full host

## The problem

In 0.6.0, killing the leader failed 7 big salvos of 18, and freezing it made hundreds of frames late, though no media should depend on the registry.
Larkspur on 12 CPUs also fell over where commit f81a84a had not.

Figures are of real processes on a 32-core EPYC virtual machine, in turn with 0.6.0, on seeds 1 to 3. No run is left out. They are from before salvos could be armed.
The changes were measured together, not one by one.

## The leader

| Cause | How it was found | Change |
|---|---|---|
| A replica that had won the vote, but could not plan yet, hinted its own requests without telling the followers. They took the hints for late, and let nothing cut. | In simulation, the pushes that were marked late had 14 to 19 ms in hand. | It tells them once it has won, and does not hint again when it begins to plan. |
| A replica's two links go down and come back. Each time, every node found the paths of all its flows again. | Late frames came as the replica woke, and output nodes' busiest moments were in `Paths`. | `Paths::version` leaves out links that carry only control. |

Our first guess was that a new leader's entries are slow and need a wider margin. The reason given for the miss names the entry and the hints together.
The second change at first left flows on links that an edition had removed, since such a link's row is blank. The `replant` drills caught that.

| 14.5 s, five failovers a run | Big salvos failed, of 15 | The slowest of the rest, ms | Late frames | The host stalled, ms |
|---|---|---|---|---|
| `leader-killed`, 0.6.0 | 8 | 99 | 18; 503; 709 | 52; 59; 26 |
| after | 1 | 140 | 0; 0; 1,660 | 56; 56; 102 |
| `leader-frozen`, 0.6.0 | 2 | 274 | 542; 867; 987 | 34; 290; 15 |
| after | 0 | 261 | 503; 1,060; 148 | 48; 23; 35 |

**Frames are still late**, so the paths were not the whole cause. After a freeze they come once in five failovers, in the second in which the replica wakes.
An untested guess is that it hints requests that were answered long ago, which stops their destinations writing ahead. Two salvos split in one run of each drill, and none in 0.6.0's. That is not traced either.

The silence that followers wait out stays at 66 ms, since hosts stall for 40. `leader-frozen-ask-two` takes the operators' patience out of the measure, and has no figures from real processes yet.

### Looked for in simulation

On real processes, 0.7.0 still lost frames in one run of `leader-killed` in three, and failed 1 of 18 big salvos in `leader-frozen`. Simulation finds no cause in the protocol.
Here the leader is struck within 8 ms of each big salvo's sending, for 600 ms.

| Plant and weather | The leader is | Big salvos failed | Frames lost, of 9.7 million |
|---|---|---|---|
| `tenth` at 40 ms, with rare stalls of up to 7 ms; 12 seeds | killed | 0 of 96 | 0 |
| | frozen | 0 of 96 | 1 |
| `small-on-hosts`, with the recorded stalls of virtual machines; 30 seeds | killed | 3 of 360 | 1,013 |
| | frozen | 4 of 360 | 966 |
| | left alone | 1 of 360 | 969 |

The same seeds lose nearly the same frames with the leader left alone, so those are the weather's. With those stalls the slowest big salvo took 136 ms with the leader killed, and 339 with it frozen.

## A full host

In a quiet quarter of Larkspur, 0.6.0's output nodes cost a fifth more than f81a84a's, measured against the source nodes of the same run. Near the limit, lateness then fed itself.

| Cause | Change |
|---|---|
| The record of punctual planes took 3 kB an output, and every frame touched it: 5% of an output node's time. | What a punctual frame needs is 8 bytes a level. |
| Late flows were kept in a tree and walked twice a tick. Walking trees was another 5%. | One walk of a flat table. |
| Each change of strain, or of one flow's queue, found every flow's paths again. | The links that are known are enough. |
| `overloaded` ended at any lull, with no room gained, so the next surge met nodes that asked again for late media. | It lasts while the CPUs stay that full. |
| A frame at its time was tried every 250 us, and a node that was repairing woke every 4 ms. | 1 ms on a full host, and no such wake-ups in an overload. |

| `squeezed --cpus 12`, 10 s | Clean | Big salvos failed, of 15 | Other takes failed, of 2,468 | Cores |
|---|---|---|---|---|
| 0.6.0 | 69.2%; 97.0%; 79.9% | 9 | 618 | 9.6; 9.1; 9.7 |
| after | 99.63%; 99.89%; 98.76% | 5 | 24 | 8.7; 8.4; 9.5 |

It no longer falls over, but 99.99% is missed: one plane takes over three quarters of the 11 CPUs that media may use. f81a84a had 99.978% and 99.998% on another such host.

`many-nodes` was run only before the changes: 98% clean twice at f81a84a, against 53% and a run that never went live. `surge_bench --model --changes 30000` refused 8,257 of 26,127 requests, against 1,780 at f81a84a.
That is one run each on a busy host, and its profile showed no single cause.

## Takes go before programme

Spare work and the second plane went in the right order, but programme went before takes. A take was refused only once its own destination was losing frames, and never for a router's sake.
We showed it in simulation on `two-cores.toml`, with 20 salvos that each add four sources, half a second apart.

| Short of CPUs | Clean before | Salvos failed, of 21 | Clean now | Salvos refused or failed |
|---|---|---|---|---|
| the whole plant, 0.14 | 96.27% | 6 | 100% | 16 |
| the whole plant, 0.16 | 99.95% | 0 | 100% | 10 |
| an output node, 0.017 | 93.11% | 11 | 100% | 18 |
| the room's routers, 0.014 | 55.65% | 12 | 99.64% | 18 |
| the room's routers, 0.022 | 99.84% | 0 | 100% | 11 |
| the source node, 0.025 | 100% | 0 | 100% | 5 |

| Sign that takes must stop | Verdict |
|---|---|
| `overloaded` | No. That begins at 71%, where a plant on one plane makes nearly every take. |
| `swamped`, on any process of the path | Too late. It needs 0.6 s of late turns, and frames are lost by then. |
| **over 85% of the CPUs for 0.5 s, with the plane already shed** | Kept, as `saturated`. `many-nodes-quarter` was 99.8% clean in simulation at 86% of its CPUs, and 85% clean at 98%. |

The last row of figures is the price: five salvos were refused that would have fitted. Only a take that adds a flow is refused, since no other adds load.
A process that fills one thread on a host with idle CPUs shows a low share, so it refuses takes only once it is `swamped`.
With it, `many-nodes-quarter` on 1.9 simulated CPUs went from 85.0% clean to 97.2%. On 2.2 it hardly gained (99.83% to 99.87%), and 13 singles of 63 failed where none had. On 1.6 nothing helps.
Marks of 88% and 91% refused fewer takes, and lost two and three times as many frames in `saturated-host`.
