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

## Faults at full load

One Larkspur ran for 330 s on 43 machines (commit 66d78d3) while the faults below were caused in turn. Two core routers shared a machine, because one had been destroyed in a rehearsal.
That machine and one more lost a third of their CPU time, and the build still judged a source node's flows together. **So the plant lost 8% of its frames before any fault, and the rows say little about each fault's own cost.**

| Seconds | Fault | Clean frames | Big salvos failed | Singles failed; median, ms |
|---|---|---|---|---|
| 0 to 25 | none | 91.8% | 19 of 19 | 380 of 1,264; 75 |
| 25 to 57 | each replica's power cut in turn, so the leader's too | 93.1% | 19 of 21 | 411 of 1,588; 90 |
| 57 to 75 | all three cut at once, for 4 s | 94.5% | 13 of 14 | 381 of 905; 85 |
| 75 to 93 | a core router's machine frozen for 4 s, then a replica's | 91.4% | 12 of 13 | 172 of 837; 85 |
| 93 to 117 | a room's machine held to 700 Mbit/s for 14 s | 91.8% | 14 of 14 | 354 of 1,232; 68 |
| 117 to 149 | a room cut off for 4 s both ways, then one way | 84.7% | 15 of 15 | 515 of 1,593; 92 |
| 149 to 197 | a core router's machine and a replica's destroyed; the replica replaced at a new address | 92.4% | 22 of 26 | 384 of 2,316; 107 |
| 197 to 272 | every router restarted in turn | 97.9% | 5 of 25 | 108 of 3,835; 50 |
| 272 to 288 | the two first replicas restarted in turn | 99.4% | 0 of 4 | 4 of 622; 43 |
| 288 to 330 | every node stopped and started in turn, with no hand-over | 96.6% | 13 of 14 | 93 of 2,160; 45 |

No frame was misaligned, and no acknowledged change was lost or cut twice. The judge was not told of the faults or of the new edition, so it reported the mutes, the lost protection and the removed replica.
The newcomer was a voter 12 s after it started. Restarts were to the same build.

In the rehearsal no replica came back from its power cut. Our copy of the plant file had never been synced, and was empty. `fabric credentials` did not sync its files either, and now does.

## Two hours

A quarter Larkspur with match day's surges ran for 7,200 s on one 8-core machine (release 0.4.0, which was all that there was when it began). The judge called it inconclusive: the host stalled for 852 s.
Of 810 million frames 99.69% were clean and none was misaligned, and 42 of 3,593 salvos failed.

| MiB, after minutes | 1 | 30 | 60 | 90 | 110 |
|---|---|---|---|---|---|
| 48 routers | 703 | 710 | 708 | 757 | 732 |
| nodes | 373 | 378 | 380 | 391 | 403 |
| three replicas | 85 | 346 | 391 | 439 | 472 |

The replicas' memory is not flat. Their whole records were full after about 35 minutes, but the run sent 154,000 salvos, and stubs are kept for 550,000. Whether those explain 1.4 MiB a minute was not checked.

## Three fresh sets

[The last section](#one-larkspur-and-two-before-salvos-were-armed) has the runs of 400 s, on commit eb1d9f9. The three sets ran at the same time, and no machine was picked or left out. Release 0.3.0 ran on each just before, for only 40 s.

| Set | Release | Clean frames | Salvos failed | Cores | A room's datagrams; task switches |
|---|---|---|---|---|---|
| 1 | 0.3.0 | no run: the run before still held the port for comparing dates | | | |
| 2 | 0.3.0 | 99.21% | 7 of 20 | 22.5 | 17,900; 58,600 |
| 2 | 0.5.0 | 99.96% | 8 of 199 | 18.3 | 10,200; 43,600 |
| 3 | 0.3.0 | 95.11% | 20 of 20 | 24.9 | 19,000; 59,600 |
| 3 | 0.5.0 | 97.82% | 95 of 200 | 19.7 | 10,600; 49,300 |

The aim was 1% of salvos failed, 99.999% clean, and half of the datagrams and switches. It is missed on all four: datagrams are 0.57 of what they were, and switches 0.74 to 0.83.

In the first set, 99% of the lost frames came in the second half, and most on the two machines whose dates had drifted by 13 and 9 ms. We take that for the measure's fault and not the plant's, and did not adjust for it.
A run of that length needs dates that are steered throughout. Each run also ended with 60 to 168 findings of protection that had not returned, which we did not trace.

Two Larkspurs failed (91.5% clean, on 77 cores). A room's machine took in 33,900 datagrams a second, three times as many as in one, and its round trips were 8.6 ms at the median.
Routes between regions have less slack and are hurried, which is the likely cause. Five would need about 205 such machines and 200 Gbit/s, and ten 410, and were not tried.
Ten with thinned media were started on 123 machines, but gave no record: a witness needed more than the 4 s that it was given to load the plant. It now has 12, and the run was not repeated.

## One Larkspur and two, before salvos were armed

One Larkspur with its full media and `--breakaways 0`, on 44 machines, for 400 s on each of three fresh sets of machines. The AMD EPYC virtual machines had 4 cores each (6 for a venue), shared their hosts,
and were joined by tunnels that use their cores. They lost 1 to 2% of their CPU time on average, and one room's machine in the third set was starved.

| Set | Clean frames | 500-route salvos failed | The others' median, ms | Single takes failed | Cores | A room's machine: datagrams, task switches a second |
|---|---|---|---|---|---|---|
| 1 | 98.71% | 90 of 200 | 62 | 228 of 19,805 | 18.4 | 10,400; 49,800 |
| 2 | 99.96% | 8 of 199 | 65 | 22 of 19,587 | 18.3 | 10,200; 43,600 |
| 3 | 97.82% | 95 of 200, or 73 without the starved machine's routes | 89 | 338 of 19,839 | 19.7 | 10,600; 49,300 |

The hosts' dates were set once, and drifted up to 16 ms apart. The judge allows a frame 5 ms by its own host's date, so drift makes good frames read as late: 97% of the first set's lost frames, and 46% of the third's, were late and not marked.
Keep the dates disciplined for such a run. No frame was misaligned, and the judge failed every run, for lost protection or marked frames.

Two Larkspurs on 84 such machines played 91.5% of their frames in 20 s, and failed all 20 salvos: round trips to the core had doubled and more.
