# Copying once, and what stands in the way of halving the cost

## The problem

A router packed its runs into datagrams of the link's MTU, and then copied them into the pipe. Its neighbour found each label only by reading the one before, so it fetched every byte, even of the second plane's copy.
On a quarter of Larkspur, copying and walking labels took 0.67 of the routers' 1.94 cores. And a drill's `wan` event turned shared memory off for every link.

## The changes

| Change | Instead of | Why |
|---|---|---|
| A pipe lends room, and `PagePacker` fills it in place | a buffer and a second copy | one copy a hop |
| A page has no MTU, and its labels lie together | a large `mtu` | a node fetches only the content that it lacks |
| A page whose pipe has closed goes by loopback, whole | packing it again | loopback takes 65 KB, so a hand-over needs no rule |
| A link that is made to lose keeps to its MTU | pages everywhere | its drills lose what they lost before |
| `TrunkRooms` is an interface beside `Io` | a call of `Io` | the simulator has no pipes. So only unit tests and real plants run pages |
| The lab names the links that a `wan` crosses, with `--udp-links` | `--no-shared-memory` | this changes what is measured, and not the product's cost |

Pages alone, on a quarter of Larkspur on 8 CPUs of a crowded host: 4.17 cores in one run, between 4.86 and 4.87 without them. Routers fell from 1.95 and 2.04 to 1.57, and rooms from 1.71 and 1.68 to 1.29.

## At full size

`bench/costs.py --seconds 6`, in turn with a124d363 on a 32-core EPYC virtual machine, with seeds 21 to 23. The host withheld at most 2.3 s a run. "Now" also has all that was merged between the two, so only the line above is one change's gain.

| Case | Cores: a124d363 | Now | Ratio of medians; aim | Clean, %: a124d363 | Now |
|---|---|---|---|---|---|
| `larkspur` | 7.33, 7.34, 8.26 | 7.21, 6.43, 7.44 | 0.98; 0.75 | 100 | 100 |
| `larkspur+udp` | 12.60, 11.32, 12.71 | 12.62, 12.01, 12.07 | 0.96 | 99.9994 or more | 100 |
| `many-nodes` | 26.5, 26.7, 27.3 | 26.9, 25.7, 27.1 | 1.01; 0.5 | 99.94, 99.09, 99.90 | 99.46, 98.72, 99.30 |
| `small-national` | 20.1, 24.2, 23.9 | 20.6, 18.8, 20.4 | 0.85; 0.6 | 87, 59, 43 | **50, 29, 37** |
| `hd-hop`, in Gbit/s a core | 9.5, 10.3, 9.1 | 10.2, 10.4, 10.9 | the aim is 18 | 100 | 100 |

**No aim is met.** Larkspur was lower in each pair, by 2%, 12% and 10%. Nothing changed for sockets or big pictures, so those rows show the noise.

**Small National is worse.** Every big salvo and 78% to 94% of singles failed, against 3% to 55% of singles. The judge charged `muted` in every run (two of three before) and `unfounded_refusal` in every run (none of these three before, and one of three earlier).
[It was as bad before pages](#why-small-national-collapses). A third of the plant, with its weather on 8 CPUs, does not show it: with pipes it took 4.60 cores and was 99.4% clean, and without them 5.35 and 94.9%, in one run each.

An earlier set, on a host that withheld up to 454 s a run, had Larkspur at 9.44, 8.65 and 15.05 cores before, and 7.34, 6.28 and 22.89 now; the last pair lost 6% and 1.6% of its frames.
Small National was 22%, 66% and 83% clean before, and 20%, 4% and 16% now, each time just after another run had been killed.

## Why Small National collapses

The conclusion here was wrong: [the lab's own network was full](small-national.md).

**Its hub routers each fill a core, in a124d363 too. Pages, pipes and shedding do not cause the collapse. Which change made it deeper was not found.**

Each run is `fabric-lab drill small-national --seconds 6`, with seeds 41 to 43 in order. The cases ran in turn, on two 32-core EPYC virtual machines that ran nothing else. No run is left out, and no frame was misaligned.
2cfae6f8 is from before pages, and 29b4201c from before shedding too. The cases that take something out used temporary switches in one build.

| Machine | Case | Clean, % | Singles failed, of 91, 86, 92 | Cores | Withheld, s |
|---|---|---|---|---|---|
| first | a124d363 | 75, 68, 91 | 27, 51, 3 | 24.5, 23.3, 20.7 | 1.4, 0.2, 0.1 |
| | 2cfae6f8 | 28, 52, 23 | 61, 56, 78 | 22.5, 21.3, 21.9 | 0.7, 0.2, 0.1 |
| | c678e246 | 39, 17, 25 | 72, 78, 79 | 19.5, 18.8, 19.0 | 0.4, 0.3, 0.1 |
| | the same with no shared memory | 14, 33, 38 | 79, 68, 70 | 21.6, 23.3, 23.7 | 0.3, 0.2, 0.1 |
| | with pipes, but no pages | 27, 23, 19 | 75, 80, 89 | 20.0, 21.5, 20.2 | 0.2, 0.2, 0.1 |
| | with no shedding of outputs, and no `check_strain` | 9, 19, 36 | 88, 73, 66 | 17.4, 20.0, 19.7 | 0.2, 0.2, 0.1 |
| second | a124d363 | 30, 37, 53 | 81, 61, 23 | 25.0, 24.9, 23.9 | 0.6, 0.3, 5.8 |
| | 29b4201c | 35, 21, 43 | 67, 70, 56 | 25.0, 24.8, 25.4 | 1.3, 0.1, 3.0 |
| | 556414c2 without those two, routers' dropping of late media, or [the rules that hurry less](shedding-outputs.md#decisions) | 5, 37, 3 | 88, 73, 88 | 22.4, 23.2, 23.7 | 23.5, 0.5, 0.4 |

- **The routers.** In every run on the first machine, the three busiest processes after the judge were hub routers. The busiest used 0.95 to 1.07 cores in its busiest second, and a router forwards these flows on one thread.
  With c678e246 unchanged the whole machine never had more than 25 of its 32 cores busy, so less work elsewhere does not help.
- **The frames** were nearly all marked `missing`, which the judge charges as `muted`. On the first machine none was marked `shed`.
- **The refusals.** Wherever the judge charged `unfounded_refusal` there, the commonest listed reason was that a camera's video takes longer than the link offset allows, and not the CPU forecast, which stayed on.
  We infer that a full router's queue is measured as a longer link. a124d363 was charged in three of its six runs.
- **The gap is real, but its size is not known.** c678e246 was under a124d363 in all three pairs, as in the three above. But a124d363 itself ran from 30% to 91% on the same seeds.
  29b4201c was under it in two pairs of three, which neither blames nor clears 0.8.0's fixes.

## The limits

Counted for a quarter of Larkspur, with 14 GB/s for a cold copy and 35 us for a wake-up. The bytes are estimates. The measured cores are from the profile before pages, on the crowded host.

| Role | Copies at one a hop | Wake-ups a second | Limit, cores | Measured | The largest parts |
|---|---|---|---|---|---|
| 30 routers | 1.3 GB/s | 12,400 | 0.53 | 1.94 | copies and labels 0.67, kernel 0.43, clocks 0.20 |
| 18 rooms' nodes | 0.6 GB/s | 9,600 | 0.38 | 2.00 | kernel 0.27, repair 0.23, copies 0.16; no function over 0.17 |
| 12 sources' nodes | 0.25 GB/s | 4,200 | 0.17 | 0.57 | kernel 0.15 |

- **Routers wait for memory.** With pages, `memmove` fell from 0.35 to 0.24 and the prefetches in `on_trunk` rose from 0.24 to 0.36. The first fetch from another CPU is the cost, and the second copy was cheap.
- **Descriptors of one frame store** would remove that, at most 0.6 of 4.2 cores, and nothing between machines. They were not built. If a chunk is held until every reader has let go, one frozen node stops its sources. If it is not, a late reader copies another frame, so each copy needs a check and an undo.
- **Sharing a flow's work among outputs** was not built. By its popularity, a Larkspur node's 250 outputs play about 185 sources, so it could save a quarter of the work on each output at most. Layout 1 still needs a copy for each.
- **Uncompressed HD.** For 8.3 Gbit/s on the crowded host: drawing 0.07 cores, packing 0.23, the kernel's zeroing of pages 0.21, its copy in 0.05, its copy out 0.19, and the ring 0.09. That is 10 Gbit/s a core before any wake-up.
  Sending by `iovec` would only move the cold read into the kernel. `vmsplice` avoids the zeroing, but never says when its pages may be written again. Neither was tried.
- **Clocks still send 72,000 datagrams a second.** 96 links crossed each way at three beats a slot are 57,600 of them. The budget needs a period of 4 ms, at which one late wake-up leaves a blip of 8 ms with one message: the fault that [every beat](every-beat.md) mended.

Larkspur on 44 machines, National at full rate and 6,000 changes a second (`bench/costs.py changes-6000`) were not run.
