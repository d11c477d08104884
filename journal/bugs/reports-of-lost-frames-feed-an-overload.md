# Reports of lost frames feed an overload

Fixed. Found by a model that measured what 0.8.0's fixes cost.

**How it showed.** [On 12 CPUs](../figures-0.8.md#twelve-cpus) Larkspur lost most of its frames, where 0.7.0 lost up to a quarter.

It was traced on a quarter of the load: `larkspur.toml` with its first two venues, 300 sources in each, and 4 nodes and 750 destinations in each room, under 150 changes a second and salvos of 125.
These are the shares of clean frames with `--simulate --cpus N --seed 1 --seconds 8`. Each is one run.

| Build | 1.5 CPUs | 1.6 | 1.65 | 1.7 | 1.75 | 1.8 |
|---|---|---|---|---|---|---|
| 0.7.0 (a498824d) | 16% | 99.98% | 100% | 99.98% | 100% | 100% |
| 81e2344e | 0.2% | 0.3% | 0.06% | 0.5% | 99.98% | 100% |
| the same, with no names in its runs | | 99.99% | | 99.99% | | |
| the same with names, and clock messages charged 28% less | | 0.3% | | 100% | | |

**Cause.** A node tells every replica of each run of lost frames, and tells it again in each report while it grows by fits. Since 51a4f7cb a run also names each level's source,
so that the as-run log is right when an edition removes one. The names are 45 of a run's 73 bytes. A start on too few CPUs marks frames at every destination, so each node's report
is about 19 kB, five times a second to each replica. On 1.7 CPUs the model charged control messages 0.3 of a CPU, and later 0.7. That keeps the frames late, so the reports go on.
0.7.0 has the same loop, but it was out of it a second later, and then paid 0.04.

The clocks' [extra messages](../every-beat.md) bring the edge nearer too. The model charges them 0.17 of a CPU, against 0.10.

Profiles of real processes agree, as far as one run of each on a busy machine can. Collapsed on 2 CPUs, the output nodes spent 49% of their time on runs, messages and memory allocation, against 33% in 0.7.0.
With room to spare, on 4 CPUs, the two builds used 2.56 and 2.54 cores. All of Larkspur was not run without the names.

**Fix.** The log names only the source of a run's marked level, so a run now carries that name alone. Starts and stops still name every level.
The same quarter then had 100%, 99.99% and 99.94% on 1.6, 1.65 and 1.7 CPUs, and 1% on 1.5. All of Larkspur on 12 real CPUs had 80, 47, 86 and 87%, against 41, 99.7, 87 and 40% for 0.7.0 in turn with it.
On another machine, six runs each in turn gave 56, 99.8, 51, 98.8, 99.9 and 99.4% before the fix, and 27, 58, 94, 99.9, 99.7 and 9% after.
**So real processes show no gain,** and their median is worse, within a very wide spread. Only the simulation shows one. The fix stays, since it sends less and the log is the same.

**The loop itself** ended when strained nodes began to [send a summary](../shedding-outputs.md).

**Guessed wrongly.** That the clocks' messages were the main cost, or the nodes' new notes of what has aired. The thread that writes those took 0.1% of the plant's time. That no remedy was safe, since an earlier replica would ignore such runs: the protocol's number has changed already, so the two never meet.

**Test.** `agent.Blemishes.ARunNamesOnlyTheSourceOfItsMarkedLevel`. `drills.losses-cost-little` counts the loop's bytes.
