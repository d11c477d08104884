# Where the time goes

## The question

Where do a big salvo's milliseconds go in the merged code, and has the merge kept a124d363's take times and cores on real machines? What breaks first under more big salvos?
One machine cannot say: it has no tunnels, and no separate hosts' stalls.

## The runs

All of Larkspur's match day, for 90 s a run, on one set of 44 shared virtual machines (AMD EPYC), with [these commands](../docs/scale.md#running-match-day-on-separate-machines).
The 18 in the rooms and 16 in the core had 4 cores, and the rest 6. Tunnels that use their own cores joined them, and their processors may differ by a factor of two. Chrony kept their dates within 4 ms (9 in the push).
"Merged" is b65b285f. Both builds had probes that note each step of a salvo in a mapped file, and each machine read its CPU counters every 20 ms.

No machine was picked, and no run was dropped. Rows are in the order run. A starved machine lost over a fifth of its CPU time to its host. A median counts failed takes as infinitely slow.

| Build, seed | Withheld: mean, worst; starved | Big salvos failed; median, ms | Singles failed; median, ms | Salvos of any size split | Clean frames | Cores |
|---|---|---|---|---|---|---|
| merged, 9101 | 5.1%, 29%; 1 | 1 of 45; 179 | 39 of 4,482; 74 | 5 | 99.73% | 31.7 |
| a124d363, 9101 | 5.6%, 30%; 1 | 5 of 45; 167 | 38 of 4,482; 72 | 87 | 98.45% | 33.0 |
| merged, 9102 | 6.1%, 36%; 3 | **16** of 45; 300 | 151 of 4,449; 91 | 122 | 97.81% | **42.5** |
| a124d363, 9102 | 6.0%, 24%; 2 | 4 of 45; 206 | 15 of 4,448; 83 | 21 | 99.40% | 35.6 |
| `bare_across`, 60 s, at 58 and 55 Mbit/s a link | 5.6%, 29%; 3 | | | | 99.991% writing 8 ms ahead; 100% at 35 | |
| merged, 9103 | 6.9%, 35%; 4 | **12** of 45; 171 | 238 of 4,538; 85 | 263 | **95.55%** | **42.2** |
| a124d363, 9103 | 6.6%, 35%; 4 | 12 of 45; 241 | 111 of 4,540; 74 | 57 | 97.22% | 38.1 |
| merged, [pushed](#eight-times-the-big-salvos), 9104, 40 s | 9.2%, 50%; 7 | 158 of 160 | 1,472 of 1,953 | 24 | 92.93% | 53.0 |
| merged, with [slower clock exchanges](#what-the-merge-cost), 9101, 60 s | 6.4%, 29%; 3 | 1 of 29; 164 | 3 of 2,904; 74 | 1 | 99.89% | 32.3 |

Nothing was misaligned. The judge failed every run. Protection had not returned at the end of two of each build's three, and in those it also charged frames as muted with no fault.

## Beside the limit

**The limit is 37 ms at the median and 47 at p99.** That is the cold floor of the plant's delays (22 ms), half of the least round trip (2 ms) for each of five crossings between machines, and the wait for a frame (10 or 20).
It allows for no stall. A single take of a flow that is already near could be quicker.

| Three runs pooled | Merged | a124d363 |
|---|---|---|
| a big salvo: median; p99 of those that did not fail, ms | **196, or 5.3 times the limit**; 445 | 200; 559 |
| a single take, likewise | **82, or 2.2 times**; 339 | 77; 240 |
| failed: big salvos; small salvos; singles | 21%; 10.6%; 3.2% | 16%; 5.2%; 1.2% |
| clean frames | 97.70% | 98.36% |
| cores | 38.8 | 35.6 |

## Phases

Milliseconds after the press, for the median of the 134 and 135 big salvos that were planned. Three figures are when half of its nodes, 90% and the last had finished. The last's p99 is in brackets.

| | Merged | a124d363 | Merged: a single take |
|---|---|---|---|
| a replica has the request | 3 (17) | 3 (7) | 2 (49) |
| the leader has it | 13 (38) | 12 (28) | 6 (60) |
| the leader takes it up | 15 (366) | 13 (319) | |
| nodes have the hint | 15, 20, 27 (117) | 13, 19, 28 (107) | 8 (86) |
| nodes have the new media | 42, 62, **85** (1,013) | 39, 59, **95** (715) | 20 (249) |
| nodes say that they are ready | 44, 63, 95 (854) | 40, 61, 103 (509) | |
| the frame is named | 105 (681) | 118 (444) | 8 (323) |
| every replica has applied it | 122 (692) | 134 (464) | |
| nodes have the entry | 124, 129, 139 (724) | 133, 137, 150 (547) | 22 (344) |
| the named frame | **197** (800) | **202** (613) | **82** (409) |
| from the last node's being ready to that frame | **103** | 101 | |

Of those 103 ms, the answer takes 8 to reach the leader, the plan 6, and the entry 27 to reach the last node. Then **everything is in place for 61 ms**, which is margin and the wait for a frame.

## What the machines did

Shares of the merged runs' CPU time, from each big salvo's press until 90% of its nodes had the media. The kernel's time is taken for sending: it carries the sockets and tunnels.

| Machine | Computing | Sending | Waiting for the disk | Withheld | Idle | Over the whole run: cores of plant and judge; of tunnels and the rest; Mbit/s |
|---|---|---|---|---|---|---|
| room, 4 cores | 41% | 29% | 0.2% | 5% | 25% | 1.56; 0.75; 930 |
| core, 4 | 9% | 27% | 0 | 8% | 56% | 0.35; 0.86; 1,390 |
| venue, 6 | 14% | 23% | 0 | 14% | 49% | 0.82; 1.06; 910 |
| replica, 6 | 12% | 14% | 0.8% | 6% | 67% | 0.57; 0.56; 20 |

From then until the cut each share is within 7 points of these, so most of this is steady media, and not the salvo. The salvo itself waits: for its media, for the last node, and for the margin.
A room's router runs for 0.11 to 0.16 of a core, and waits 0.15 to 0.32 for a CPU. No replica's thread took over 0.37.

## Why the last were last

- **A slower machine.** The rooms' machines have equal work, yet in each run three of the 18 were the last to have the media: for 78 of 134 salvos in all. Which three changes.
  While a salvo waited, the last machine's host withheld 23% of its time, against 4% of the other rooms'. Its longest late wake-up was 12 ms at the median, against 6.
- **Waiting for others.** 59 of the 134 were held behind an earlier request that they may not overtake, and cut at 332 ms against 177. All 29 that queued for over 50 ms at the leader were among them.
  The 2% of singles that were held so cut at 387 ms.

## What the merge cost

Median take times are kept. Frames, cores and failed takes were worse in two pairs of three, and better in the first. One build's runs differ more than the builds do, so three pairs cannot say by how much.
Two differences do not depend on the weather, and both are 0.8.0's behaviour.

1. **Valid takes are refused as one user's flood:** 55, 188 and 18 requests, against none. The drill's operators are one user, and at 600 changes a second a bunch of big salvos puts it a second ahead of the 1,000 that are allowed.
   One crowded process anywhere then holds it back. That caused 55 of the first run's 64 failures.
2. **Clocks exchange 1.7 times as often,** since `Asker::ask` crosses each watched link at every beat. A venue's machine received 8,400 to 12,300 datagrams a second against 4,300 to 4,600, and its tunnels took 1.06 cores against 0.66.
   The table's last run left that clause out: 4,400 datagrams, and 0.66 cores. It was only a trial, since the clause closes ways to misalign, and one short run does not show that its better frames came of it.

The third merged run also refused 85 requests because a starved venue's paths measured longer than the link offset.

The judge calls every refusal of a flood `unfounded_refusal` here, because `fabric-lab verdict` does not set `may_be_strained` as a drill on one machine does. With it set, the merged runs' 55, 206 and 165 such charges became 0, 5 and 140. The takes fail either way.

## Eight times the big salvos

Four of them a second, beside the usual small takes: 2,350 changes a second. One room's machine was already starved at the first request, and lost 45% of its time, so the load and the weather cannot be told apart.

- **Admission gives way first.** Routes were refused for want of CPU time within 0.3 s, and the rule for floods began at 1.5 s. It refused 111 of the 160 big salvos and 74% of the smaller takes, so 700 changes a second were passed on.
- **What was let through still failed.** Of 49 big salvos, 32 had routes refused and 2 cut whole and clean. For 25 the leader never heard that every node was ready, and the median frame was 641 ms after the press.
- **Refusing did not save the frames.** 7% were lost, 74% of them on that one machine. Hurried sends, of which the first run had none, came to 2 million, and the venues' cores doubled.
- The registry was not the limit: its busiest thread took 0.45 of a core.

## What to do first

1. **Keep one starved machine from costing the rest.** On these machines the bare loop lost next to nothing, and the plant 0.3% to 4.5% of its frames. In the bad runs the plant does more work just when it is short:
   up to 1.1 million hurried sends, two to three times the requests for lost packets, and a third more cores. Which of those leads was not traced.
2. **Shorten the 103 ms after the last node is ready.** It is half of a big salvo's time. A single take, too, has its media and its entry 60 ms before its frame.
3. **Let salvos that share a destination overlap.** The 44% that wait in line take nearly twice as long.
4. **Hold back a flood only where it strains,** and above a rate that match day never reaches.
5. **Carry clock exchanges in the media's datagrams,** or ask at every beat only where a route has two clocks. These runs had no breakaways.
