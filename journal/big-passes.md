# Big pictures: fewer passes over each byte

**Problem.** With [threads for every core](shards.md), a router carried half of what a bare loop did, an output node stopped short of 32 flows of 1080p50 on 4 cores,
a salvo of such pictures got almost no backfill, and a plain RTP input of that size overflowed its socket.

Two virtual machines were used, both Zen 5. The **large** one has 32 CPUs, and was given to each run alone. The **small** one has 8, on a busy host. Neither is steady: a
bare loop on 8 CPUs of the large one passed 118, 123 and 77 flows within an hour, with no time withheld in the last. (Those kept no backlog. One that did passed 79 and 68.) So pairs were run in turn, and single figures are rough.

## The roofline

A flow is 259 MB/s, in 4,100 batches of 44 datagrams a second. On the small machine, a bare loop's batch costs:

| Received into | Receive, us | Whole batch, us | Flows on 3 threads |
|---|---|---|---|
| the backlog, which has left the cache | 8.2, 8.8 | 20.0, 21.4 | 35, 34 |
| one buffer, which has not | 3.7, 4.1 | 14.9, 13.7 | 49, 52 |
| the backlog, and sent with `vmsplice` and `splice` | 8.7, 6.5 | 15.9, 14.4 | 43, 42 |

`experiments/big-passes/run` repeats that. The send is the larger part, because this kernel zeroes every page before it copies into it. `splice` avoids both, but nothing says when
the kernel has finished with a page, and a stalled receiver would read another picture's bytes. It was left. Not keeping the bytes at all gains more, and routers near a source now keep no live backlog.

With four threads at once, each moves this many GB/s there:

| Pass | Plainly | Better |
|---|---|---|
| drawing a picture into cold memory | 6.0 to 6.6 | 10 to 13, with stores that pass the cache |
| packing it, from cold memory | 6.3 to 7.2 | 8 to 9.5, fetching three packets ahead |
| copying packets into a cold feed | 6.7 to 7.3 | 18 to 21, with stores that pass the cache |

| Process | Trips to memory for each byte, besides the kernel's: before | Now |
|---|---|---|
| source, generating | 3: read, written, read | 2 |
| source, from plain RTP | 6, as it was copied from the input buffer to the backlog | 3 |
| router near its source | 1 or 2 | 0 |
| output | 4: written to the feed, read, and the ring read and written | 1 |

## What each change gained

Cores used on the small machine, three runs each, in turn. No step is one change alone, as builds were scarce.

| Step | 20 through a router | 12 out of a node | 12 into a node |
|---|---|---|---|
| before | | 2.07, 1.93, 1.88 | 2.06, 2.18, 2.01 |
| slots are lent; drawing passes the cache | | 1.83, 1.82, 1.96 | 1.74, 1.55, 1.59 |
| the same, later | 2.8, 3.2, 3.1 | 1.88, 1.87, 1.80 | 1.63, 1.66, 1.55 |
| trains, stitched copies, fetching ahead, and the packer of [the small flows](cores.md) | 2.2, 2.4, 2.4 | | |
| and no backlog in the router | 2.5, 2.3, 2.4 | 1.74, 1.59, 1.57 | 1.27, 1.34, 1.30 |

We had expected the last row to be the router's large gain, from the bare loop, and the one before to be small. It was the other way round.

**Lent slots.** The earlier objection was that a slot would be written before its route is settled. But a slot is not published until playout says so, and so may hold anything. A
destination lends its next four to the feed that it plays. If it cuts away, the feed takes back what others still want, at the price of one copy. Readers had been promised seven frames,
so a large picture has 12 slots and not 8. Beyond a link offset of three frames, the picture has begun to arrive before its slot is free, and is copied as before.

**Trains.** Each datagram had been a run, with its own decision, queue entry and copy, all on the stage. A batch whose labels differ only in their numbers is now one run with a stride.

**Stitching.** A packet holds 1,425 bytes, so each copy began and ended with a few ordinary stores. Each of those read the line that the streaming stores were there to avoid reading.

**Rings.** One was filled with small pages and then made into huge ones, which took 2.1 and 6.5 s for a gigabyte, and 8.5 s to launch 32 outputs. One small page in each huge one is enough: 0.11 and 0.17 s.

**Plain RTP inputs** are read by the shards' threads, 32 packets to a turn, and the picture is sent from where it was put together. ffmpeg's and GStreamer's 1080p25 had overflowed
the socket 1,717 and 1,150 times in 6 s, and then did not, in one run each on a busy machine. Packets are still filed on the stage, and how many inputs one node takes was not measured.

## On the large machine

One run each, unless there are more figures.

| | Before | After |
|---|---|---|
| 32 through a router on 4 cores | late (1.8 s withheld) | clean in 4 of 5, on 3.2 to 3.5 cores. In the last, 0.08% were late, on 3.7 |
| 48 and 56 on 8 | | 48 clean twice, on 5.4 and 6.6; 56 clean, on 7.0 |
| 64 on 8 | 23% lost | **not clean** in 19 runs, over the variants below; at best 0.2% lost and 1% late |
| 64 on 12 | | clean, on 8.9 |
| 24 out of a node on 4 | clean, on 3.0 | clean twice, on 2.4 and 2.8. 32 lost 95% of their frames |
| 32 into a node on 4 | 19% of frames marked, on 3.7 | clean, on 2.3. With 40, on 3.2, none was bad, but the judge read only three quarters |

A process is not charged for soft interrupts, which are a ninth of the work, so about 7.1 means that 8 cores are full. They then pass 58 to 63 flows. Sending is 50% of the busy
time and receiving 27%, and the wait for the stage is 4%. These were tried on that, in a row:

| Attempt | Result |
|---|---|
| turns of 64, 128 and 256 KiB in place of 512, to stay in a core's cache; a longer nap | within the spread, three runs each. 256 was kept |
| emptying a socket before moving on | The sockets that two streams share had stood full while the rest were empty. They no longer starve, but no more gets through |
| waking one thread and not all, as libstdc++ 12's semaphore does; leaving real time together; resting in turn | 2.2 to 2.4 against 2.3 to 2.4 cores. Kept, to avoid stalls |
| dropping a queue that is too old to be of use (`experiments/big-passes/skip-stale.patch`, for 4bd69612), and buffers a quarter the size | We guessed that a deep queue leaves the caches, slows the router and so sustains itself. But as little got through with a shallow one. Not kept |

## A salvo

Admission priced a big picture's backfill as it does small flows on one thread. `bench/wide.py hd-salvo` cuts eight monitors to eight cold sources, eight times a run, on the small machine:

| Share of that price | Before trains: median ms; missed | After | After, on 5 CPUs |
|---|---|---|---|
| 1 | 76, 73; none | 67, 76; none | 78, 70; none |
| 0.33 | | 59, 56; none | |
| 0.2 | 60, 49; 3 of 16 | 48, 52; none | 57, 71; 5 of 16 |
| 0.12 | 55, 51; 5 of 16 | 39, 39; 1 of 16 | |

A missed take is worse than a slow one, so the share is 0.3, and only while neither end of a link reports strain. That gave medians of 57 to 60 ms with none of 24 missed, and on 5 CPUs 56 to 61
with one of 24. It is still a constant, where it should be measured.
