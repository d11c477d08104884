# Scale, as measured on 0.3.0

These runs were not repeated on 0.4.0, whose trunks and planner differ. [Across machines](across-machines.md) has the newer ones.

With the full media, the largest plant that has played well on separate machines is two Larkspurs, at 99.995% clean. Five overloaded the machines.
Ten have run with thinned media: on fast machines they kept up through surges, and on slow ones they did not. **The goal of take time and cores within 20% of one Larkspur is not met.**

## Ten Larkspurs, simulated

480 routers, 24,000 sources, 90,000 destinations and 6,000 route changes a second, under one registry. Computing takes no time in
the simulator, so these take times are a floor. With under 100 salvos, p99 is the worst one.

| `fabric-lab drill ... --simulate` | Clean frames | 500-route salvos: count, p50, p99 | Single in the room, p99 |
|---|---|---|---|
| `match-day --seconds 20` (one Larkspur), seeds 1 to 5 | all 45,009,000 | 50, 44.7 ms, 57.0 ms | 32.7 ms |
| `ten-larkspurs --seconds 10`, **control only** (8 GiB) | all 45,000,000 | 49, 52.3 ms, 64.6 ms | 35.8 ms |
| `ten-larkspurs-full` (2 s; needs 21 GiB), on version 0.1.0 | all 9,000,000 | 10, 54.5 ms, 66.0 ms | 33.4 ms |

At p99 salvos take 13% longer, against a goal of 20%. The distance between regions accounts for that.
Every process holds tables for the whole plant: an idle router or node takes about 25 MiB (95 while loading), against 5 in Larkspur.

## Separate machines

**Hardware.** AMD EPYC (Zen 5) virtual machines of 2 or 3 cores, with 4 or 8 for each replica and for the operators. They share hosts, and are joined by tunnels that
use their cores. Three sets of them differed by a factor of two, so compare rows within a set:

| Set | Idle round trips | Cores for the same plant, against A |
|---|---|---|
| A | 0.6 to 2 ms | 1 |
| B | 1.7 to 3.7 ms | 2.0 |
| C | 1.1 to 2.8 ms | 1.6 |

UDP between such machines was measured with iperf3, for 2 s a case:

| | Carried |
|---|---|
| one pair, MTU 1,500 | the 1.6 Gbit/s offered, losing 0.2% at most |
| one pair, MTU 60,000, datagrams of 1,472 to 59,000 bytes | 1.6 to 2.3 Gbit/s at most |
| six machines to one | 3.6 Gbit/s with no loss; 5.4 lost 8% |
| 36 machines at once | 1 Gbit/s each with almost no loss; 2 lost 7% |

Half a round trip is the narrowest clock bound that such a link can prove, against a limit of 17 us. So
**audio from another clock is muted across these machines**, and these runs have no split audio or breakaways.

**Plant.** `bench/hosts.py` writes it from a list of addresses. It has Larkspur's delays on top of the network's own, and links of 2 Gbit/s between machines.
Each replica, core router and venue has a machine. From one Larkspur up, a room has six, each with its own border and access routers, and a plane has eight
core routers. So a region has 112 routers, not 48. For a small example to edit, see `plants/quarter-larkspur-hosts.toml`.

```sh
bench/hosts.py 2 addresses --mtu 59000 --room-machines 6 --core-routers 8 > plant.toml
```

**Method.** Credentials on, and [a witness on each host](../docs/drills.md#across-machines). Routers and nodes ran at ordinary priority, since real-time threads can starve a tunnel.
Each Larkspur has a match day's traffic, and so has the quarter. The hosts' dates were set from one of them and compared after each run.
One run a row, and no frame of any was misaligned. A take fails if it is unanswered, rejected or renamed.

| Set | Larkspurs, machines, time | Gbit/s | Clean frames | 500-route salvos: count, failed, p50 and worst of the rest | Cores for 1,000 destinations | Dates within |
|---|---|---|---|---|---|---|
| A | a quarter, 18, 30 s | 5 | 100% | 15, 0, 60.0 ms, 73.2 ms | 1.9 | 0.6 ms |
| A | one, 43, 30 s | 28 | all but one | 15, 0, 56.4 ms, 69.4 ms | 1.1 | 0.8 ms |
| A | one, 43, 100 s | 28 | 99.993% | 50, 2, 61.6 ms, 74.0 ms | 1.1 | 2.3 ms |
| A | two, 83, 50 s † | 73 | 99.995% | 49, 1, 74.8 ms, 88.3 ms | 1.4 | 1.4 ms |
| B | one, 43, 40 s | 29 | 99.1% | 20, 8, 77.7 ms, 118 ms | 2.2 | 0.5 ms |
| B | two, 83, 40 s | 70 | 72% | 40, 40 | 3.0 | 0.8 ms |
| B | five, 203, 20 s | 197 | 17% | 50, 50 | over 3.1 | 6.4 ms |

† With harder traffic than the plant's definition: sources were drawn from all regions alike, and the first region's rooms had all the singles and small salvos.

The judge fails the last two runs. The limit was CPU time: at five, the hosts withheld a fifth of it from the core routers' machines, and round trips to those were 18 ms at the median.
The registry then answered too few look-ups for P1 and P2 to be checked. Ten were not tried with the full media.

### Ten Larkspurs on 93 machines

**A test of control only** (`--control-only`): all 1,083 processes, with no audio and a picture of 32 bytes. A room has one machine, and two core routers or two venues share one.
Runs of five and ten last 30 s, with two fivefold surges. Every salvo was looked up, so P1 and P2 were checked.

| Set | Larkspurs | Clean frames | 500-route salvos: count, failed, p50 and worst of the rest | Singles: failed, p50 and p99 of the rest | Cores for 1,000 destinations | A replica's main thread, cores | Judge |
|---|---|---|---|---|---|---|---|
| A | one | 100% | 30, 0, 60.5 ms, 75.6 ms | 0, 35 ms, 48 ms | 0.40 | 0.05 | passed |
| A | ten † | 99.97% | 148, 5, 76.9 ms, 102 ms | 3.0%, 38 ms, 74 ms | 0.47 | 0.3 | passed |
| B | ten, on 153 machines | 98.4% | 150, 60, 78.6 ms, 204 ms | 24%, 45 ms, 2.5 s | 0.84 | 0.5 | passed |
| C | one | 99.9996% | 20, 1, 61.0 ms, 75.8 ms | 0, 37 ms, 50 ms | 0.65 | 0.1 | passed |
| C | five | 99.4% | 74, 7, 76.9 ms, 101 ms | 4.6%, 42 ms, 81 ms | 0.73 | 0.3 | passed |
| C | ten | 91.9% | 150, 135, 89.6 ms, 568 ms | 58%, 309 ms, 4.3 s | 0.94 | 0.7 | failed: 37 mutes |

Dates were within 2 ms. Ten launch in 8 to 12 s, and take 27 to 31 GiB with shared pages counted once.

From two regions up, a salvo takes about 16 ms longer, because its routes cross one more link, with 2 ms of delay and 2 of declared latency. It also spans every room, so one slow machine fails it.
On set C, ten overloaded the registry for most of the run: 115,000 routes were renamed, 13,000 requests were refused, and each replica stood in about ten elections.
Set A ran an earlier commit than B and C. [The journal](scale.md) names them, and has a worse run on A with real-time priority.

### Faults

The quarter plant on set A, at 600 changes a second for 420 s, with dates within 0.5 ms. The judge was told of each fault, and found no promise broken.
Each row counts 12 to 17 s from the start of each fault, which lasts 4 to 8 s.

| Fault | Takes | Failed | Slowest of the rest | Clean frames |
|---|---|---|---|---|
| none | 1,047 | 0 | 74 ms | 100% |
| the leader loses power and its unsynced writes (twice) | 1,791 | 0 | 247 ms | 100% |
| a follower does | 1,485 | 0 | 244 ms | 100% |
| all three replicas do | 1,568 | 309 | 760 ms | 100% |
| a follower's machine is paused | 778 | 5 | 275 ms | 100% |
| the leader's is (twice) | 2,011 | 0 | 391 ms | 100% |
| a core router's is | 1,149 | 0 | 75 ms | 100% |
| the leader's room is cut off | 1,185 | 191 | 133 ms | 88.5% |
| it can hear but not send | 1,231 | 111 | 251 ms | 89.0% |
| it can send but not hear | 1,323 | 217 | 232 ms | 89.9% |
| a venue is cut off | 1,253 | 158 | 74 ms | 95.0% |
| every replica's disk is held to 1,000 operations a second | 1,100 | 1 | 73 ms | 100% |
| a venue's clock runs 200 ppm fast, then slow | 1,123 | 0 | 73 ms | 100% |
| a room's date steps by 5 s, and back | 1,071 | 0 | 72 ms | 100% |
| a core router's machine is destroyed | 1,076 | 0 | 75 ms | 100% |
| the leader's is, and an empty one replaces it 44 s later (68 s) | 5,556 | 2 | 277 ms | 99.995% |

A link that fails one way is down both ways, so a room that cannot send loses its media too. A take that was accepted for a room just as it went deaf
cut 5.6 s later, on a renamed frame. The empty replica accepted a salvo 0.5 s after it started. The frames lost in that row were all in one second, 30 s after the loss.

### Upgrading in turn

The start of the same run. Each process of version 0.2.0 was stopped, and started at once from its `argv` with this version's program.

| Processes | Takes | Failed | Slowest of the rest | Clean frames |
|---|---|---|---|---|
| 3 replicas, 4 s apart, the leader first | 1,073 | 0 | 240 ms | 100% |
| 42 routers, 1.5 s apart, red first | 5,681 | 0 | 74 ms | 100% |
| 21 nodes, 1.5 s apart | 3,130 | 248 | 74 ms | 96.5% |

A node's restart costs its destinations about 0.7 s, and its sources' viewers about 0.5 s.

## Long runs and drills on real processes

Each on an otherwise idle machine of 4 or 8 cores.

| Run | Result |
|---|---|
| `leader-handover`, 50 minutes | passed, with all 600,000 frames clean and none of 437 takes renamed |
| `leader-handover-back`, `leader-handover-holdover` (16 minutes) | passed |
| `salvo-failover`, `cut-off`, `router-loss`, `old-disk`, twice each, on version 0.2.0 | passed |
| `microburst`, nine times, on 32 cores | its cold salvo made its frame in all, after 153 to 173 ms; two were inconclusive, as the host stalled |
| the demo for an hour, at 300 salvos a second, on 0.2.0 | all 1,079,994 accepted. Routers and nodes kept to 5.5 to 7.5 MiB of private memory. Replicas grew to 104 MiB as [the history](../docs/salvos.md#ids-and-outcomes) filled, in 31 minutes, and stayed within 1 MiB of that |

### Memory over an hour

The quarter plant, all on one machine of 8 cores with its judge, at 660 changes a second in about 340 requests, with surges. **Its memory was not flat.** The machine was 60% to 90% busy, and fell
behind in minutes 5 to 8 and ever more often from minute 37, so that links dropped. The run was stopped before the judge gave its verdict.

| Private memory, MiB | Minute 2 | 5 | 10 | 30 | 43 | 60 |
|---|---|---|---|---|---|---|
| 3 replicas | 161 | 213 | 360 | 506 | 524 | 579 |
| 42 routers | 352 | 353 | 493 | 493 | 505 | 567 |
| 9 room nodes | 111 | 111 | 209 | 209 | 209 | 211 |
| 12 source nodes | 59 | 59 | 66 | 72 | 79 | 92 |

From minute 10 to 29, while the machine kept up, routers and nodes grew by under 1 MiB in all. Their steps came mostly when it fell behind, and that version gave no media memory back.
The replicas' history was full after about 27 minutes. A replica that then falls behind installs a snapshot, and holds two states for a moment.
In that run it kept those pages. It now [gives them back](take-states.md#the-replicas-growth).
