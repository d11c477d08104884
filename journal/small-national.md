# Small National collapsed in the lab's network

## The problem

Small National played 5% to 39% of its frames, where a124d363 played up to 91%. Each hub router used nearly a core, so we [blamed the routers](pages.md#why-small-national-collapses).
Takes were refused because paths measured too long, and we took that for a router's own queue. **Both guesses were wrong.**

All runs are `fabric-lab drill small-national --seconds 6`, on 32-core Zen 4 virtual machines that ran nothing else, with seeds 41 to 43. Cores by role are from each thread's `schedstat`.

| Seen at 5102bbfb | What it means |
|---|---|
| Without its `wan` event, a hub took 0.33 of a core and no frame was marked. | Forwarding does not fill it. |
| In a collapse it received 0.31 GB/s, where a sound run gives it 0.64, and its turns were late for under a tenth of the time. | The media was lost before it. |
| The lab took 4.7 to 5.0 cores, about one of them for the judge. | The four threads that carry the `wan` were full. Their queue was a real delay, and the routers measured it rightly. |
| The hub made 53,000 to 58,000 sends a second, where a sound run has 10,000 to 13,000. Over half of the packets in a sample of the `wan` were the clocks' testimony. | A queue that varies makes links slip. Testimony is then flooded to every port, which kept the queue full. |

A hub makes 6,300 clock exchanges a second, where a124d363's made 2,900, since [every link is crossed at every beat](every-beat.md). We infer that those packets tipped the lab's threads over. No run undid that change alone.

## Mending the lab

The weather, the workload and the limits are as they were. Seed 41, one run each, in order, on a host that kept its CPUs waiting for 12 to 15 s a command:

| The lab's network | Clean, % | Singles failed, of 91 | The lab's cores |
|---|---|---|---|
| 4 threads, but no copy of a waiting batch, and no walk through 450 routing rules on its way back | 51.6 | 60 | 4.7 |
| **and a thread for every two CPUs** | 99.12; 99.85 | 4; 4 | 8.4; 8.5 |

While the host then withheld 118 s, 16 threads gave 94.4% and 8 gave 93.8%. The judge's one reader had also left up to 20% of the frames unread, so it now has one for each 512 MiB of rings.

Then a124d363 with the same three changes to its lab ran in turn with this build, with at most 6.5 s withheld. The judge charged nothing but the drill's limits.

| | a124d363 | Now |
|---|---|---|
| clean, % | 99.62, 99.72, 99.81 | 99.91, 99.91, 99.78 |
| singles failed, of 91, 86, 92 | 5, 4, 7 | 3, 4, 2 |
| big salvos failed, of 5, 5, 4 | 0, 1, 1 | 1, 1, 1 |
| cores | 20.2, 19.8, 20.7 | 17.2, 16.9, 18.0 |
| the busiest hub router | 0.91 to 0.93 | 0.79 to 0.84 |
| galleries' routers | 4.0 to 4.2 | 1.8 to 2.2 |
| output nodes | 4.8 to 5.0 | 3.8 to 4.0 |
| the 48 routers with no media | 1.6 | 2.5 to 2.7 |

a124d363's lab turns shared memory off for every link, and its sends within a site then walk the routing rules too. So the ratio of 0.85 flatters. With no `wan`, one run each gave 16.9 and 15.3 cores, before the change below.

## Copying past the cache

On this machine a cold copy runs at 3 to 6 GB/s a core, and not the 14 of Zen 5. Copying 57 KB from the cache into cold memory runs at 6.6 GB/s, or 12.4 with stores that do not first fetch the line.
They were [ruled out for small frames](cold-memory.md#what-was-wrong), for the fence that each needs, so only copies of 4 KiB or more use them. An output that is sent out or mapped reads its frame back, and keeps ordinary stores.
A second fence, before each copy, was added after the runs on this page: such stores may otherwise pass the one that withdraws a slot.

These are the output nodes' cores in a third of the plant, with no weather, on 8 CPUs of a crowded host. A switch in one build turned each change on and off in turn.

| Change | Shared memory | Without | With | Kept |
|---|---|---|---|---|
| into an output's ring | on | 1.16, 1.12, 1.13 | 1.07, 1.01, 1.04 | yes |
| | off | 1.26, 1.16, 1.18 | 1.18, 1.08, 1.11 | |
| and into a feed | on | 0.94, 0.90, 0.95 | 0.93, 0.80, 0.78 | yes |
| | off | not run: a datagram holds no run so long | | |

The same stores into a pipe's pages gave galleries' routers 1.62 and 1.45 cores in the whole plant, against 1.53 to 1.93 in four runs without. Other roles moved as much, so that was dropped.

## What is left

- **A hub has little room.** It takes 0.8 of a core with sockets and 0.3 with pipes, and its turns are late for 0.3 to 0.44 s of each second. It still forwards these flows on one thread.
  In a profile of one hub at 0.41 GB/s, on the crowded host, the kernel's copy took 0.10 of 0.58 cores, the rest of the kernel 0.23, and labels and the copy into pipes 0.16.
- **Testimony is not paced.** A real network whose queues vary on many lines at once would start the same flood. A message holds five, and each turn sends what has come.
- The failed takes were not traced. One big salvo in five failed in most runs with no `wan` too, which still have the drill's stalls of up to 30 ms.
