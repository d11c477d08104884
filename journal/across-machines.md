# The first run of slots and testimony on real machines

## The problem

Slots, runs and testimony had been built and tuned in simulation and on one host. On 44 virtual machines joined by tunnels, the plant never went live: with only its first routes,
4 to 8% of frames were marked and 5,700 of 9,000 destinations were `degraded`. Release 0.3.0 went live on the same machines.

## The wrong guess

Routers counted 45% of their slots as late, and a 10 ms slot is a burst of 1.1 MB at a core router, which a tunnel takes 3 to 5 ms to carry. So we blamed the bursts.
A stated tick of 2 ms then did no better, and a room's machine took in 43,000 datagrams a second where 0.3.0 took 18,000.

The count that did not fit was a core router's 27,000 sends a second. Media, clocks and hellos explain about 8,000. Its links had each been measured afresh 50 to 100 times in 75 s, for noise.
Every such slip was a testimony, told to the whole plant with an alarm that woke every router. The tunnels use the machines' CPUs, so the flood made the noise that made the flood.

A link that is too noisy to show one sample proves nothing, and the bound across it is already too wide. So it no longer testifies. That one change brought the plant live.

## Runs

One Larkspur with its full media, on one set of 44 machines of 4 cores (6 for a venue). One run a row, in this order.
The first three have match day's breakaways, which are rightly muted here and fail their salvos. "Lost" leaves those frames out.

| Design | Seconds | Frames lost | Salvos failed | Cores | A room's machine: datagrams, task switches a second |
|---|---|---|---|---|---|
| noisy links silent, slots of 10 ms | 30 | 0.75% | 7 of 15 | 28.6 | 14,800; 54,500 |
| that, with slots split in five between machines | 30 | 5.3% | 13 of 15 | 40.7 | 20,800; 60,900 |
| 0.3.0, with a 2 ms tick | 30 | 1.9% | 13 of 15 | 27.7 | 20,000; 55,100 |
| slots split in five, no breakaways (one machine starved) | 60 | 8.5% | 30 of 30 | 40.2 | |
| the final code, no breakaways | 60 | 0.90% | 16 of 30 | 30.6 | 14,600; 49,200 |
| 0.3.0, no breakaways | 60 | 5.0% | 29 of 30 | 30.8 | 20,500; 49,500 |
| the final code again | 60 | 4.1% | 25 of 30 | 30.6 | 14,900; 50,300 |

In each of the last three, one core router's machine lost 25 to 50% of its CPU time. The same code lost 0.9% and 4.1%, so the machines vary as much as the designs do.
The final code has a quarter fewer datagrams than 0.3.0, and the same task switches and cores. Why so many salvos still fail was not traced.

Splitting slots was built for the wrong guess, and lost twice: where the network costs CPU for each datagram, more datagrams are worse. It is in `experiments/slots`.
One more run of 0.3.0 was deleted before it was gathered. Two gave no verdict, because the witnesses began before `up` had stopped waiting for every destination. The script now allows for that wait.

## The black room, traced

On a new set of 44 machines, with the same shape and no breakaways, 0.4.0 played 91.7% and 90.8% of its frames in two runs of 30 s, and failed every salvo.
This time a probe on each machine, above the fabric's priority, timed round trips to two core machines and its own stalls.

| Room machine, second run | CPU time withheld | Round trip: median, p90, p99, ms | Its nodes' `strain` | Planes shed | Frames marked, each node |
|---|---|---|---|---|---|
| a usual one | 1% | 3.3, 6.1, 11 | 0 | 0 | 4,000 to 5,000, launch included |
| the second worst | 20% | 13, 87, 238 | 1 | 0 | 270,000 |
| the third worst | 6% | 9, 36, 145 | 0 | 0 | 73,000 |
| the worst | 57% | 137, 575, 940 | 1 | 6,992 | 724,000 |

We had guessed that a starved machine's processes run late, and shed by that. The third row shows otherwise: its node was late for 0.4 s in a minute, and 687,000 of its packets came too late to keep.
The queue was in the tunnel, which needs a core of its own and is the first thing that a busy host starves. Real-time priority keeps our processes on time, and so hides it.

So a node now sheds by the lateness of the media, whatever its cause. In the simulated `narrow-uplink`, where a shared link has about three quarters of what two planes need,
clean frames went from 52.9% to 98.9%, and all of the loss is in the first half second of each fault. Only media that comes is counted, since a silence may be a dead source.

We also tried giving up real-time priority, so that the tunnel is not pushed aside. The runs are in the order made, on the same machines.

| Priority | Clean frames | Cores |
|---|---|---|
| real time | 91.7%, 90.8%, 97.0%, 98.0% | 35.5, 34.1, 29.2, 30.9 |
| ordinary (third and fifth runs) | 98.5%, 99.3% | 25.3, 24.5 |
| nice -10 (last run) | 96.8% | 25.8 |

Two to four machines were starved in each run, and not the same ones, so that proves little. Ordinary priority wrote 3 to 20 times as many frames late. We kept real time, and asked again on fresh machines
once the plant was cheaper (commit 5b4854b, 24 s a run, in the order made).

| Real-time priority for | Clean frames | Salvos failed of 12; median, ms | Cores | A room's round trip at p99, ms |
|---|---|---|---|---|
| all | 99.56% | 4; 81 | 22.4 | 9.8 |
| all but routers | 99.95% | 0; 59 | 19.5 | 5.9 |
| none | 99.96% | 1; 61 | 19.4 | 5.3 |
| all | 99.34% | 4; 92 | 23.0 | 8.2 |
| all but routers | 99.87% | 1; 72 | 19.0 | 7.4 |

That is five to ten times fewer lost frames. A router wakes on the CPU that delivered its datagram, and at real-time priority it then holds up the thread that would deliver the next.
It is the same cause as a [slow sync on a full host](full-host.md). So routers in a plant of several hosts now run at ordinary priority. Nodes keep real time, for their deadlines.

## A starved core router

The same probe showed round trips through one or two core machines of 9 to 12 ms at the median and 21 to 39 at p90, against 3 and 6 through the others. Those routers' turns were on time,
so no flow moved, and an eighth of the flows for each had in effect one plane. The clocks already time every link, so a router now calls itself slow when most of its links are often 8 ms over their plan.
Only the router itself can tell this apart: each neighbour sees one bad link, which could be its own. In the simulated `router-held-up`, marked frames fell from 2,494 to 74.

The first version of shedding by lateness cost the search 4 of 30,000 seeds. A longer path on both planes for 60 ms, or a step in the node's own clock, looked like a queue, and a single fault
in the next 2.5 s then lost frames. Lateness now counts only while it grows. That cost `narrow-uplink` 134 more marked frames, of 1,678.

The second version judged all of a source node's flows together. With three core routers starved, the few flows that crossed a starved one in each plane would then take blue from all the rest,
a quarter of which had a starved router in red. We read that from the code after a run lost 8% of its frames in calm; its counters were lost in its restarts. Each flow is now judged by itself.
In that run most border routers also called themselves slow, which stopped any flow from moving. Only a router that can be avoided now does.
