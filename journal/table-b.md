# Overload and cost: each aim, and what stands in the way

**No aim below is shown to be met.** "Start" is a124d363. Figures with no link are from `bench/costs.py --seconds 5`, with seeds 41 to 43, on a 32-core Zen 4 virtual machine that ran nothing else.
Where Start is given, the two ran in turn.

| Aim | Now | What stands in the way |
|---|---|---|
| At 1.5 and 2 times capacity, 80% of the clean frames at capacity | [107% to 124% at 1.3 times, and 78% to 110% at 1.9](shedding-outputs.md#result), in an earlier build | No load was 99.99% clean, so capacity is not pinned down. A node does not shed for a full router on another host. |
| Clean 1 s after a squeeze of 2 s | not measured | Only `Triage`'s model tests it. |
| Larkspur on 12 CPUs: 1 big salvo in 100 failed, and 99.999% clean | [3 of 12, and 91.8% to 99.3%](../docs/performance.md#other-plants-and-loads), in an earlier build. On 16 CPUs, one run had none of 3, and 100%. | That run's plant and judge took 10.3 cores, which would be 86% of 12. Turns wait from about there. |
| Larkspur on one machine: 0.75 of Start's cores | 6.60, 7.03, 6.73 against 7.30, 7.70, 7.56: **0.89**. [With standby, 0.84 to 0.90.](figures-0.9.md#again-at-036265d2) | An earlier pair was level, at 8.57 against 8.46. In it rooms' routers fell by 0.4 of a core, but replicas rose by 0.3, and context switches from 45,000 to 50,000 a second. Threads that wake with cold caches have [a flat profile](pages.md#the-limits). |
| Larkspur on 44 machines: 0.6 of Start's | [24.7 and 28.1](where-the-time-goes-3.md#the-runs) against 29 to 31, not in turn. In one pair with a fifth of the time withheld, 45.5 against 40.7. | A room's machine spends as long in the kernel as computing. Clocks send 72,000 datagrams a second, and [fewer let blips through](every-beat.md). Shared memory helps no link between machines. |
| `many-nodes`: 0.5 of Start's cores, and 99.99% clean | 28.6 cores and 98.1%, with 172 of 296 singles failed, in one run of 6 s. [Earlier, 1.01 of Start.](pages.md#at-full-size) | Its threads were switched in 214,000 times a second. At 35 us each that is 7.5 cores, and the machine is full. [One process for a host](chassis.md) was built to remove them, and lost. |
| Small National: 0.6 of Start's cores, 99.99% clean, and 1% of takes failed | [**0.85**, 99.78% to 99.91%, and 4%](small-national.md) | The lab's network takes 7 of the 32 cores, and a hub router 0.8 of its one. Routers with no media take 2.5 cores, against 1.6 at Start. Output nodes copy every frame for each output. National at full rate was not run. |
| Uncompressed HD over a socket: 18 Gbit/s a core | 9.6, 9.7, 9.2 against 9.9, 10.1, 9.7: **0.97** | 18 Gbit/s leaves 0.44 s a gigabyte. A cold copy takes 0.17 to 0.2 here, and [there are three such passes](pages.md#the-limits): packing, the kernel's zeroing of its pages, and its copy out. |
| 6,000 changes a second on 12 CPUs, with 1% failed | 1,939 of 4,108 singles failed, with a median of 2.5 s, and 96.5% clean, in one run | Not traced. The plant used only 7.2 cores, so it is a queue or one thread, and not all of the CPUs. |
