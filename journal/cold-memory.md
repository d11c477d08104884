# The media path waits for memory

## Problem

With runs and slots, Larkspur took 9.6 cores on a calm 32-core Zen 5, where the roofline in [runs.md](runs.md#roofline) is 3. These are its counts for a second, and what `perf` put on them.

| A second | Count | Cores | Each |
|---|---|---|---|
| bytes copied out of the kernel | 7.7 GB | 0.76 | 10 GB/s |
| bytes zeroed by the kernel, and copied in | 7.7 GB | 0.45 | |
| sends of media, of up to 65 KB | 125,000 | | about 12 us with those copies, by a half plant's call stacks |
| sends for clocks and hellos | 80,000 | | about 8 us |
| runs through routers | about 12 million | 1.5 | 125 ns |
| runs into nodes | about 5 million | 0.6 | 120 ns |
| wake-ups | 34,000 | 0.5 in the kernel | |

Trees were no help: each flow already leaves its venue once, and crosses no link that a destination does not need. A run needs a few dozen instructions, so 125 ns is waiting.

## What was wrong

Samples by instruction put 0.45 cores on two loads from the routers' table of streams, and 0.1 on one from the nodes'. Both tables were prefetched, in the source.
**GCC had dropped those prefetches**, as it [once had others](cores.md#three-things-the-compiler-did): the guard was in one helper, and seven places used the builtin bare.
We had read the same hot offset, in an earlier profile, as the cost of fetching datagrams, and designed the next two changes for that.

| Change | By itself | Kept |
|---|---|---|
| prefetches restored | the routers' loop over runs 0.81 cores to 0.25, and the nodes' 0.22 to 0.09 | yes |
| each run is copied into its port's batch as it arrives, and a full batch leaves at once | Level on a third of Larkspur: packing, `memmove` and the kernel's copy took 0.30 against 0.35. Six buffers are colder than one. | yes, since a router then needs no run after it has read it |
| routers near a keeper keep no live media (below) | Switched every half second within a run, routers' cores changed by -2.3%, -0.8% and -2.8%, which is near the noise. A room's access router went from 15 MiB of media memory to 8, and a venue's from 8 to 3. | yes, for the memory |
| no reading back of a label's count, or of an 11-byte stamp; the batch's next datagram fetched | cutting runs 0.08 to 0.04 on the third, and some of that moved to the fetch | yes |
| a loopback port is shared only once it needs a twin | removes a filter that took 0.07 to 0.1 cores | yes |
| sockets read 32 KiB at a time, not 128 | +3%, switched within a run | no |
| no fetching of datagrams ahead of the walk | routers +6%, likewise | no |
| code on private huge pages (`experiments/huge-text`) | User time over kernel time went from 0.93, 0.94 and 0.98 to 1.07, 1.13 and 1.12. Processes that share their code also share it in the caches. | no |
| the heap on huge pages, by `glibc.malloc.hugetlb=1` | that ratio 0.94, 0.96 and 0.94 | no |

Ruled out by reasoning:

| Idea | Why not |
|---|---|
| `vmsplice`, to skip the kernel's zeroing and copy | Nothing says when the receiver has read the pages, so a paused one could play torn media. |
| stores to rings that bypass the cache | Each frame needs two fences, which would cost most of the 0.1 cores at stake. |
| one stamp for a datagram's runs | 1.7% of the bytes. |
| a picture sent once a frame | A seventh fewer runs, but its packets are to be paced. |

## Who keeps the past

Every router kept 65 ms of everything. But a router whose upstream neighbour is in the same rack saves a join only that one hop. Now a source's node keeps, and so does the router at the
near end of a delayed link, and every third in a row of undelayed ones. In Larkspur that is 12 routers of 48. The rest keep only backfill, and remember where each stream has got to, so that an open request becomes an exact range.

| Found by | What failed | Now |
|---|---|---|
| three drills | A second joiner waited for the first one's answer, which lacked the live media that had passed since. | It asks for itself. |
| `narrow-uplink`: 2,040 frames marked, from 1,680 | Repairs crossed the narrow link a second time. | A router keeps for 10 s after many repairs, and always where the link is over a quarter full. |
| memory did not fall | At start-up nodes ask for what sources never sent, which counted as trouble. | Not in a link's first 3 s. |

## Repairs

`router-loss` had lost a frame on 1 to 3 seeds of 16, on a single plane with 1% loss on each of four links. A node asked again only every 8 ms, and its budget could run out.
It now asks every 4 ms, and a repeat for a true gap costs 0.4 of a first request. One seed in 40 still loses a frame, when three tries in a row are lost.
Charging every repeat so lightly gave 0 of 40, but made `narrow-uplink` worse, where media is late and not lost. The eighth gap of a request used to span all the rest, and spent the budget of a big picture's node at once.

## Result

`match-day` for 6 to 8 s on 32 Zen 5 cores, in turn with 8404864. The clocks' and slots' savings of the same day are in these too, and our side ran under `perf` or had its memory read.
The host's speed changed by a third within the hour: the first of these changes had measured 7.96 cores, with no run of 8404864 beside it.

| | Now | 8404864 | Ratio | CPU seconds withheld |
|---|---|---|---|---|
| cores | 10.85 | 14.24 | 0.76 | 2.5, 1.4 |
| | 10.47, and 9.87 with the heap's option | 13.04 | 0.80, 0.76 | 1.2, 1.1, 1.2 |
| | 10.46 | 12.10 | 0.86 | 0.3, 0.4 |
| `rss_mib` | 2,622; 2,745; 2,565 | 2,952; 2,936; 2,885 | | |

No salvo or single take of ours failed. Frames were all clean, but for 0.04% in the run with the heap's option.

A third of Larkspur (three venues and one room) on 8 cores, three runs each in turn, took 3.18, 2.95 and 3.13 cores against 4.75, 4.81 and 5.19, with every frame clean. At MTU 9,000 it took 3.59, 3.05 and 3.41,
and the last of those lost 0.6% of its frames while the host withheld 3.3 s. The build before these changes took 3.05, 3.75 and 4.31, the last with 1.6 s withheld. As before, a small plant flatters.
Real `drawn-day --scale 0.04`, seeds 611 to 613, one run each, took 1.86, 1.65 and 3.00 cores against that build's 2.38, 2.78 and 3.72. Clean frames were 99.979%, 100% and 100% against 100%, 99.995% and 100%.

**So 0.75 is not shown, and 0.6 and 2 GiB are missed.** Half of what is left is the kernel, whose copy out of cold socket buffers is the largest single part. Much of the rest is a long tail of
functions that each cost up to a microsecond for their first line after a wake-up. Of the memory, over 1,000 MiB is the program counted once for each process.

## Not done

- A keeper still keeps for the plant's largest link offset, and not that of the destinations behind it.
- A node copies the second plane out of the kernel, only to drop it. A directory of labels at the head of each batch would let it read just that: about 0.2 cores.
