# Threads by load, and no cliff

**Problem.** Under 200 Mbit/s a flow shared batches, moved in slots and had one thread. From there on it had its own batches, left every 2 ms, and was read by threads that waited on the sockets.
A router's core carried 110 flows of 199 Mbit/s and 42 of 207. A bare loop carries 155, which is the roofline: one copy in and one out, by the kernel.

Every figure here is from `bench/flows.py`, under the judge, on four CPUs of a Zen 5 host that was busy compiling. The same program's cost varied by a third within minutes, so only neighbouring runs compare.

## Designs

| Design | Why not, or why |
|---|---|
| All flows share batches | Its cost is even, but a batch then belongs to no one thread, and no kernel can forward it. Not built. |
| A sender sorts shared batches into more strands as its load grows | Threads for any mix. But each change of strands reorders, and a router copies every byte again. Not built. |
| Keep the waiting threads, and call a second only after 1 ms of work | Built. It gained little: see the second row below. |
| **The machine's thread reads the shards at its own wake-ups, with a helper for each 2.5 MB** | Kept. It needs big flows to keep to slots and cues, so their own cadence went. No thread touches the machine between its turns any more. |

What is left of the size rule is whether a flow has batches to itself. That is now set where both ways cost the same, at 40 Mbit/s.

## What each step gained

A router's cores, one run each. The steps add up.

| | 64 of 50 Mbit/s | 16 of 207 | 48 of 207 | 4 of 1080p50 |
|---|---|---|---|---|
| 0.6.0 | 0.14 to 0.24 | 0.36 | 0.48, 0.62 | 0.35, 0.40 |
| own batches from 40 Mbit/s, in slots; waiting threads call for help later | 0.46, 0.31 | 0.38, 0.29 | | |
| read at the machine's wake-ups | 0.30, 0.27 | 0.25 | 0.66 | 0.42 |
| big flows divide a slot a quarter as readily | 0.20 | | 0.48 | 0.35 |
| a shard uses one socket until it is busy | 0.16, 0.20, 0.17 | | 0.38, 0.64, 0.56 | 0.50, 0.40 |

**We guessed wrong twice.** We thought that the waking of threads was the whole cliff, and that a call costs what copying 32 KB does. At first the lower threshold made 50 Mbit/s flows twice as dear.
The profile had 63,000 system calls a second for 6,500 batches' worth of bytes. Slots in four parts had halved the batches, and [merging a shard's sockets](sockets.md#a-pause-that-outlasts-the-buffer) took three more calls for each.

Twice the bytes for each helper and each wake-up gave 0.60, 0.60 and 0.53 cores for 64 flows of 207 Mbit/s, against 0.60, 0.61 and 0.59. That was not kept, since it lengthens a hop.

## Results

| | 0.6.0 | Now |
|---|---|---|
| 16 flows of 199 and of 207 Mbit/s: a router's cores | 0.18, 0.29 | 0.19, 0.21 |
| 64 of 207: flows for a router's core, three runs | | 105 to 109 |
| 80 of 207: the same, one run | 97 | 94 |
| 40 of 207 and 80 of 100 into one node (16 Gbit/s): clean frames | 94%, 100%, 64% | 100% in all three |
| 320 of 50 into one node | did not finish | clean, on 0.73 of its cores |
| 60 of 50, 40 of 120, 20 of 207 and two 1080p50 | 92.5% clean | clean |

The runs of the first and third rows lost 1% to 4% of their frames, beside a full build, and 0.6.0's lost none. Three more of 32 flows, and the three of 64, were clean.

A slot's worth of big pictures takes a hop longer than a hurried route allows. So a process that hurries anything divides its slots sooner. With a link offset of 4 ms, two 1080p50 flows and eight of 100 Mbit/s
were clean. Eight of 207 lost 0.3% of their frames in their one run, where 0.6.0 lost none. With a 1080p50 flow added, each build was clean in two runs of three.

`hd-salvo` does not fit on those four CPUs: it lost 1% to 35% of its frames in four runs, against none and 36% before. With 720p pictures, eight runs of nine were clean, against all nine before,
and takes were as quick. In the other, the router and a node stalled for about 0.1 s at the first salvo, and 5% of frames were lost. One cause was [a backlog that outgrew its memory](bugs/backlog-kept-all-past-use.md).

## Left

- Flows under 40 Mbit/s still have one thread in a process.
- Big flows use sockets even within a host. There, 80 flows of 39 Mbit/s cost a router 0.09 cores through pipes and 0.17 through sockets, so a step remains at 40 Mbit/s on one machine.
