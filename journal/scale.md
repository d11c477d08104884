# Ten Larkspurs, and separate machines

[The manual](../docs/scale.md) has the current figures. Times on one machine were taken while it was shared, with a load of 40 to 250.

## What grows faster than the plant

We read every table sized by the plant, started single real processes of both plants, and timed each simulated wake-up by role.

| Cost | One Larkspur | Ten | Outcome |
|---|---|---|---|
| an idle node's private memory | 8 MiB | 102 MiB | Halved to 52. Other nodes' destinations were "forgotten" by assignment, and a string that is assigned to keeps its buffer. Larkspur's names are short enough to have none, which hid it. |
| starting a process (loading, the catalog's digest, clock ranks) | 0.05 to 0.1 s | 0.5 to 1.1 s | Left: in step with the plant for each process, so square for the whole, but spread over its hosts. |
| paths after a link changes, in every process | 8 to 20 us | 1.3 ms | Left; see below. |
| a replica's CPU time a second, with one list of destinations between the three | 0.03 to 0.12 s | 0.2 to 1.2 s | In step with the traffic. It includes building replies, which a real replica does on another thread. |
| a replica applying a 500-route salvo | under 8 ms | 10 to 20 ms | Left. Mostly searches in admission's trees, with cold caches. It is more than the 6.5 ms allowed for noise, so real runs may rename frames. |
| restating all joins on a link | 2 hellos | 13 | Left; computed, not measured. A lost join is put right in 0.5 s. |

Once, 10 s into the traffic, all three replicas spent 80 to 100 ms in one wake-up. We did not find why.

**Mending paths did not pay.** We guessed that searching afresh after each link change cost 5 to 10 ms in the media loop, and wrote an incremental
search (`experiments/mended-paths/run`, tested against fresh searches). The guess was wrong: it cost 1.3 ms, under one tick. Mending took
a border router's loss to 0.27 ms, but left a core router's at 1.3 ms and made Larkspur no faster, so it was dropped. `build/paths_bench` times both cases.

## Judging across hosts

Rings are shared memory, so each host needs a reader. Putting all destinations on the judge's host would have tested one machine's network. Sending
every request from every host would have tripled the registry's load. So each witness saves its tapes, one also saves the requests, and the
ordinary judge hears them afterwards. Only that design was built.

| What went wrong | Cause | Change |
|---|---|---|
| Found while writing the plant file: no way to state a real link's delay | `delay` is injected, and frames are named from it | the `latency` key |
| The first run showed 699,688 frames from the wrong source | `up` had seed 0 and the drill seed 1, so the first routes differed. Judged with seed 0 it was 99.93% clean, with salvos at 406 ms at worst | a witness refuses such a plant |
| Without faults, 1% of singles took over 946 ms and 2 of 20 salvos failed (99.988% clean). With faults, replies took up to 10 s and 747 of 7,360 takes failed (99.85% clean, no promise broken) | A witness cannot see other hosts' cuts, so it looks up every salvo, hundreds at once. The replicas' own `asked` times showed that the delay came before them, and followed those bursts. The client keeps 64 idle connections, so the rest needed TLS handshakes | At most 16 lookups are open. The same runs then gave 53 ms, and 346 failures. This lightens the judge's own load: whether another client's handshakes delay takes at the replica is untested |

We expected 350 Mbit/s between two machines, from an earlier look, and planned the quarter plant around it. These carried about 1 Gbit/s, so we also
tried half, which lost frames for five seconds. In those, 226 frames were misaligned: one frame on each of two source nodes, every sample in its place,
and 11 or 17 ms between the essences' true times. A clock jumps when it finds itself over 10 ms out, which fits, but the counters were not kept.
It was [reproduced and fixed](clock-jumps.md). Four later runs with the full media, which lost 0.3% to 71% of their frames, had none misaligned.

## The 22% that was a sample size

Ten Larkspurs seemed to take 66 ms against 54. That was the worst of 49 salvos against the worst of 5, and a take's time is spread evenly over a
frame of 20 ms. Fifty salvos of one Larkspur gave 58.0 ms, so the gap was 14%. It is distance: a hint crosses one more link of 2.5 ms, and the fetch
crosses it twice, which comes to 8 ms. We removed nothing for it.

## What the network carried

Each measurement was contradicted by the next, because the limit is shared.

| Test | Result | What we concluded |
|---|---|---|
| one pair | 1.6 to 2.3 Gbit/s at any datagram size | a Larkspur's core link, 0.7, fits |
| a room on one machine (4.2 Gbit/s in) | 89.8% clean | six senders to one machine lost 9% at 5.4 offered, and none at 3.6. So rooms got two machines, each with border routers |
| one Larkspur, 2.7 Gbit/s into each half room | 99.70% clean, and 87.15% an hour later, when one machine lost 0.7 cores to steal | marginal |
| two Larkspurs | 42% clean with 2 ms ticks, 29% with 1 ms | no machine was past the limits above, yet round trips rose to 24 ms |
| 36 machines at once | no loss at 1 Gbit/s each, 7% at 2, and 91 Gbit/s in all when offered 144 | the tunnels share their hosts' cores. Five and ten with the full media were not tried |

A second limit is packets: a machine with a region's six core routers moved about 75,000 a second each way, with round trips of 10 to 18 ms.

Touching memory before a run, to spare it the hypervisor's first-touch faults, was a mistake. The two thin Larkspurs run just after that lost 2% and 4%
of their frames, all in their first 18 s, in stalls of about 190 ms. We think that the hypervisor was taking the freed pages back, which we did not confirm.

## Starting 1,083 processes

| What went wrong | Cause | Change |
|---|---|---|
| Seen by reading | Every host's `up` fetched all 90,000 destinations ten times a second. | It asks for those that do not play, and less often with more hosts. |
| Links flapped for minutes, with 20 processes on 3 cores and 1 ms ticks | Real-time processes starved the tunnels. Paths took under 2% of a profile, so we did not revive the mended search. | More machines |
| Two replicas knew 330 and 460 processes for good, with one thread at 100% in libcrypto | A handshake costs about 3 ms, so the listen queue was over 2 s long, which is a dialler's patience. Each handshake went to one that had gone: 19,319 refused for 339 made. | A connection whose hello has waited 1 s is closed unread. The plant then started in 13 to 19 s, and once in 43. |
| A third of the hosts stopped during the start | After all processes had once been alive, `up --host` treated a stale one elsewhere as a failure. | It goes on waiting. No test covers this. |

For the handshakes we also considered a limit on how many run at once, which a silent stranger could fill, and backing off at the dialler, which would slow every
recovery from a partition.

## 6,000 changes a second, for real

First with 43 processes: 90,000 destinations at 5 frames a second. A replica's main thread took 0.2 to 0.4 cores, and acknowledgements 6 ms.

In one of four such runs the network stalled for 190 ms, and replies then took up to 8 s. Every new miss sent a report at once, and a report repeats all
observations that are not acknowledged, so the further a replica fell behind the more it got: 190 Mbit/s in place of 9. Early reports now wait for as
long as the replica lags past 50 ms.

Then with all 1,083 processes, four times. The first had overloaded machines. In the next two the witness failed before the registry did: its one thread opened
a connection for every waiting request, and fell 7 and 17 s behind in handshakes. With 128 connections to a replica it kept up, and the surge
overloaded the replicas: 3,600 requests a second, whose late entries are renamed, which is more entries, while operators resend after 200 ms. The leader changed once.
We did not separate those causes. Batching small salvos into one push for each node, and shedding resends of an id that is already waiting, are the next things to try.

In all four, our script stopped the plant before the witness had looked up every salvo, so renamed takes were called `unnamed_cut` or `lost_change`. Every one
that we traced had an unanswered lookup, but P1 and P2 were not checked by those runs.

## Faults across hosts

The judge is now told of faults afterwards, so a cut-off site's mutes are excused and P4 and P5 are checked. Its first finding, 63 unnamed cuts and 3 rejected
takes that fired, was its own fault. A take to a deaf room was renamed 6.7 s later, and the witness had stopped asking after 2 s. It now asks until the destination has been live.

`microburst` misses its cold salvo's frame on real processes: 8 runs of 8 on idle 8-core machines, and 1 of 2 with the link declared at 2.5 Gbit/s in place of 4.
The salvo needs 300 ms of 240 flows. The stalls that make the drill inconclusive come with that salvo, and were absent in 3 of 4 runs on memory that had been touched before.

## 180,000 seeds

| Seeds | Finding | Change |
|---|---|---|
| 203958, 205751 | A whole salvo was renamed, but an earlier take cut one destination to the same flows on the first frame, and the judge called it split. | That destination is left out. |
| 19633, 61483 | Most replicas restarted while one had a full disk, so the registry rightly waited, and a restarted node had no routes. | Excused while that disk fault lasts. |
| 25376 | A cancelled audio take fired, and the judge credited its cut to a whole take that had missed, as torn. | The cancelled take is credited, if a fault excuses it and all of it shows. |
| 35458 | A put-back changed nothing on two levels, and was held never to have come. | Such levels are skipped. |
| 215213 | A put-back went to a take that the cancelled one had hidden on the same frame. | It is recognised. |
| 68110, 96725 | Called split. Overlapping takes ask for the same flows, and the judge seems to credit the wrong one. | [withdrawn-takes.md](withdrawn-takes.md) |
| 84128, 141480 | A cancel was acknowledged, but a slow disk or delayed messages let its take fire, and that replaced earlier takes which had missed. They ended on the wanted sources, by a put-back on a frame of its own. | the same |
| 113859, 124534, 137215 | Called split; not examined then. | the same |

Each change makes the judge more lenient, so the search was run again against the six planted bugs, and still finds them all.

## Full media on more, smaller machines

The earlier runs put 2.7 to 4.2 Gbit/s into one machine. With six machines a room and eight core routers a plane, none takes in over 1.35 or sends over 1.9, and the
network carried two Larkspurs (73 Gbit/s). All on commit 7cd14d0, with link offsets of 40 ms. Routers and nodes ran at ordinary priority unless the row says otherwise.

| Run | Machines, seconds | Clean frames | 500-route salvos: count, failed, p50, worst of the rest | Singles: failed, p99 of the rest | Cores | Dates within |
|---|---|---|---|---|---|---|
| one | 43, 30 | all but 1 of 13,500,000 | 15, 0, 56.4, 69.4 ms | 0, 53.2 ms | 9.9 | 0.8 ms |
| one, seed 2 | 43, 100 | 99.9929% | 50, 2, 61.6, 74.0 ms | 0, 51.5 ms | 9.8 | 2.3 ms |
| one, real-time priority | 43, 30 | 99.9907% | 15, 0, 61.0, 74.0 ms | 1, 53.2 ms | 10.3 | 0.8 ms |
| two | 83, 50 | 99.9952% | 49, 1, 74.8, 88.3 ms | 0, 63.2 ms | 25.8 | 1.4 ms |
| one, control only | 11, 60 | 100% | 30, 0, 60.5, 75.6 ms | 0, 48.0 ms | 3.6 | 0.2 ms |
| ten, control only | 93, 30 | 99.9715% | 148, 5, 76.9, 102.0 ms | 439 of 14,870, 74.3 ms | 42.5 | 1.9 ms |
| the same, real-time priority, seed 2 | 93, 30 | 97.15% | 150, 132, 82.7, 1,765 ms | 3,965 of 15,054, 1,642 ms | 65.2 | 2.2 ms |

The judge passed all but the last, with every salvo looked up. The machines' clocks differ by about 20 ppm, which is why dates drift apart in a longer run.

**On these machines, ten Larkspurs did not overload the registry.** Its main thread took 0.3 cores, and 0.58 in a surge. Acknowledgements took 7 to 9 ms at the median, and 49 ms in the worst quarter second.

**The traffic was not that of ten Larkspurs.** Half of the missed routes were in three of the thirty rooms. Operators sit with the replicas and switch their own room, so those three had all
the singles and small salvos, ten times their share. Sources were also drawn from the whole plant, so nine routes in ten crossed regions, and not a fifth. `traffic.regions` puts both right. The rows above are from before it.

**The run that failed.** Real-time threads outrank the tunnel that brings their packets. One room's machine was saturated, with a median round trip of 186 ms, and made most of the lost frames. Its takes kept missing, and a
salvo spans every room, so nearly all failed: 63,000 routes were renamed, 2,600 requests shed, and each replica stood in four or five elections. The machines were also slower by then, so priority may not be the whole cause.
The judge, told of no fault, reported 8,947 mutes and 10 lost changes. Nine of those were on that machine, and had last been renamed to frames 3 to 4 s before the record ended, with its nodes
often out of contact; we cannot show that they cut later. The tenth waited 2.8 s behind a later take that kept missing, and was then replaced by a third, as its look-up says. The judge allows 2 s.

## The faults again, on commit 7712363

One run of 420 s: the upgrade from 0.2.0, then every fault. [The figures of 0.3.0](scale-0.3.md#faults) has the table; no promise was broken. Against 0.2.0's run, restarting the routers and pausing one
cost no frame (then 0.037% and 0.022%), and nothing else moved much. The five takes that failed under a paused follower, and 390 incomplete frames at 382 s, were not traced.
A first attempt was void, because our script did not start the replicas again after their power loss.

The report said -0.12 cores: a witness subtracted the start-up cost of processes that had since ended. It now keeps each one's last reading.

## Five Larkspurs, and slower machines

Sets B and C in docs/scale.md ran commit cbc927e, with the regions' traffic. Set A ran 7cd14d0, and 0f20d9b for the quarter. We expected two Larkspurs' layout to carry five, since no machine's share grows much.
It did not. These machines were slower before any load came: idle round trips were about three times A's. At five, 197 Gbit/s did cross, but late, and links flapped. A first start was abandoned after 35 s.

| Check | Result |
|---|---|
| Is it the newer commit? | Not for routers and nodes. On B, one Larkspur took 19.4 cores, and 18.8 with 0.2.0's routers and nodes (98.5% clean), against 9.9 on A. The registry of ten was not run at both commits on one set, so a regression there is not ruled out. Its main thread at one Larkspur doubled, as all else did. |
| Is it the size? | Partly. On B one Larkspur was already marginal, two were 72% clean, and the core routers' machines lost 0.03, 0.30 and 0.43 of their 2 cores to steal at one, two and five. |
| What did the judge find at two? | 1,878 mutes, and 75 routes without their second plane at the end. |
| And at five? | 122,566 mutes, 56 cuts whose look-up was never answered (2,644 frames count as `wrong_source`), and 2 lost changes, both on record as replaced. Eight core routers' witnesses left no record; they have no outputs, but their cores are missing. |

**The registry's overload feeds itself.** At five with the full media, and ten on C, its main thread was at 0.7 to 0.95 cores. A missed take costs a report, an entry and a push, and may miss again: ten on C renamed
115,000 of 180,000 routes. Shedding refuses new requests, but nothing limits renames. A follower stands for election after under 100 ms, and round trips to the replicas reached 90 to 250 ms.
We did not separate these causes. The next things to try are an election time that follows the measured round trips, and fewer renames for a node that keeps missing.

## An hour's memory

| Attempt | Result |
|---|---|
| A quarter of Larkspur's flows on all its 111 processes (7cd14d0), 72% of 8 cores at first | Level for 8 minutes. Then the machine fell behind, and the drill's operators, who open a connection for every waiting request, spent a core at real-time priority searching for free ports. Routers went from 534 to 735 MiB and room nodes from 248 to 460. Stopped at 31 minutes. |
| 66 processes (0f20d9b), 60% at first | docs/scale.md. The plant's cores in minute 30 were within 10% of their mean until then, so it was not growing slower. |

Both were too large for a machine whose speed varies by half. An eighth of Larkspur would separate a slow leak from these high-water marks, and has not been run.
Witnesses limit their connections, and a drill on one machine still does not.
