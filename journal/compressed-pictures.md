# Compressed pictures as opaque frames

**The problem.** Eight cameras over a 1 Gbit/s pair had to be 480x270, since a picture was raw and of one size. Compressed frames vary in size, while
repair, backfill and protection all rest on one fact: every packet number from the epoch exists, and is due at a known time.

## How a frame of varying size crosses a trunk

Only the last of these was built. The others were ruled out by reading and arithmetic.

| Option | A frame of half the limit | Why not |
|---|---|---|
| Pad to the limit | costs the whole limit | The tail is sent and repaired |
| Reserve numbers, and skip the unused | leaves at the full rate for half the frame | A gap no longer means loss. The backlog, repair and each plane's evidence would all need each frame's length, which is in a packet that may be the lost one |
| Send labels for the unused numbers | the same, and a few labels | A new kind of run for every router. A lost label is asked for. All flows peak together |
| **Keep the count of packets, and vary their size** | leaves at half the rate, evenly | Chosen. Under one byte a packet is padding |

Routers, repair and protection did not change at all. The first simulated drill, with hand-overs, 2% loss on both planes, a dead router and a change of
plant, had 7,270 clean frames of 7,270.

The catch is that a batch pads its datagrams to one size, so a half-size packet alone in a datagram would save nothing. So there are eight small
packets to a datagram, which keeps it seven eighths full. Labels and copies are by the run, not the packet. Counters of packets read eight times higher for such flows.

A frame's packets lie close together in the feed's ring. So a late packet of the oldest frame could land on the newest, which raw pictures never do.
Such packets are not written.

## Other choices

- **The limit binds each frame.** An average would need a policer, and a queue that every link offset would pay for. x264 with a buffer of one frame stayed within it, at 91.5 and 91.7 Mbit/s of 100.
- **A frame is joined and checked when it is captured**, not as packets come. That is once, and after any reordering.
- **Only IDR pictures.** Other intra pictures carry on a frame count, and may not change parameter sets.
- **The browser decodes previews.** A decoder in a node would let a stream from outside end it.
- **JPEG XS keeps its boxes**, since they hold its colour. RFC 9134's text was out of reach. The header and boxes were checked against intoPIX's dissector, and the fields' timestamps against erratum 6752. No other maker's JPEG XS device has been tried.

## Measured

`bench/long_links.py`, on four CPUs of a busy shared host: 30 ms, 0.1% loss, a link offset of 120 ms, a cut each second, and 10 s for each half.

| 1080p50 | Marked, on two planes | After one is killed | Programme | Cores: input node, router, output node |
|---|---|---|---|---|
| 8 of H.264, first run | 0 of 4,518 | 0 of 4,527 | decoded with no error | 0.25, 0.1, 0.34 |
| the second | 0 of 4,527 | 33 of 4,518 | 4,913 of 4,913 slices exact | 0.23, 0.1, 0.34 |
| 3 of JPEG XS | 0 of 2,008 | 0 of 2,012 | 1,006 of 1,006 frames exact | 0.39, 0.15, 0.57 |

[The remote match](remote-match.md) traces such losses. In simulation, eight such flows on one plane had 6,000 clean frames of 6,000.

## Small National

Simulated for 15 s, which takes 4 GB and some minutes. No destination takes a stereo pair yet, and full-rate National has not been run.

| Weather | Clean frames | Takes failed | p99 over the floor, in frames |
|---|---|---|---|
| none | 100% | 0 of 247 | 1.9 |
| only the hosts' pauses | 99.92% | 0 of 247 | 2.3 |
| only the long links' | 92.0% | 19 of 247 | failed |
| both, seed 1 | 78.1% | 49 of 247 | failed |
| both, seed 2 | 95.7% | 14 of 238 | failed |
| both, seed 1, with raw pictures of the same rate | 82.9% | 36 of 247 | failed |

Every run with weather also had routes that did not show `both` again in time.

The first guess was that small packets used up the repair budget. But raw pictures fail too. So does a smaller plant whose `wan` has no loss, delay or
reroute (97.2% clean), while the same plant without it is clean. There were three causes.

**The simulated `wan` split every batch.** Work charged to each process showed the four hub routers at 90 to 100% of a core, against 42 to 56% with whole
batches. The `wan` for real processes splits them only for a rate limit or single losses, and the simulator now does the same, and for jitter. That corrects the
model and makes the product no faster. Some networks do not merge datagrams, so the split case stays as a known issue.

| Full weather | Clean frames | Takes failed | p99 over the floor | Routes without `both` |
|---|---|---|---|---|
| split batches, seed 1, on two builds | 80.5% and 66.0% | 40 and 55 of 247 | failed | some |
| whole batches, seed 1 | 99.92% | 0 of 247 | 2.93 | 431 |
| seed 2 | 99.90% | 0 of 238 | 3.73 | 169 |
| seed 3 | 99.87% | 0 of 233 | 2.97 | 236 |

None had a misaligned frame. Seed 2 misses the limit of 3 frames, which has not been traced. The floor leaves out the `wan`'s own delay, of up to 5 ms a link.

**A node at a quarter of a core called itself overloaded.** It slept for 15 ms, and then read a frame's media for 4.5 ms. So every turn was over 3 ms late, and
the gauge counted the sleep before a late turn as time behind. The node gave up its second plane for a second or two, again and again. We had blamed the
hosts' pauses, but weather mattered only because it makes simulated work take time. A late turn now starts no overload if the sleep before it was over twice as long.
The test is `drills.busy-node-keeps-both-planes`. This was not tried on real processes, which read more often once 20 ms of media would fill a socket.

**A pause overflows a node's socket.** At 2 Gbit/s, 4 MiB lasts 16 ms. Repair mends the gap, but it counts against both planes. With simulated sockets of 16 MiB the
small drill passes. The package's limit is unchanged, since a longer queue also lengthens an overloaded node's turns, and that has not been measured on real processes.

| Full weather, with the gauge mended | Clean frames | Takes failed | p99 over the floor | Routes without `both` |
|---|---|---|---|---|
| seed 1, with sockets of 4 or 16 MiB | 99.92% | 2 of 247 | 3.63 | 0 |
| seed 2, with sockets of 16 MiB | 99.89% | 0 of 238 | 3.43 | 0 |

So the drill still misses its limit for p99.

## What went wrong

- The fuzzer found that a parameter set with a start code inside it was remembered whole, and put into later frames after they had been checked.
- A test through GStreamer's OpenH264 showed a repeated frame at a change of profile. The same stream from GStreamer, decoded by ffmpeg, had none.
- ffmpeg 5.1's `-stream_loop` fails with `h264_mp4toannexb`, so the benchmark's clips repeat their own headers.
