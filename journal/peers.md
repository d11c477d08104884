# Beside the peers

## Problem

The goals are twice the best peer's packets a core with plain RTP at both ends, and 20 times from router to router.
**The first is met only for small packets from one input to 1,000 outputs. The second is not met.**

## Method

`bench/peers.py` gives each relay the same 16 CPUs. On the other 16, `rtp_load` sends L16 audio to every input, and reads every
output from a socket of its own, with no receive offload. A packet counts only if every byte is right for its stream and timestamp.
The peers are GStreamer 1.22's `udpsrc ! multiudpsink`, a thread to an input, and `baseline_relay`: one thread that polls and one
that makes a call for each packet and receiver. The fabric's cost is that of all its processes: input nodes, two ranks of routers,
output nodes and a replica, on one plane. It runs at real-time priority, as it does by default, and the peers do not.

All figures are from single 2 s runs on a shared 32-core virtual machine at load 50 to 210. Runs differ by 15%.

## Plain RTP at both ends

Thousands of right packets for each second of CPU, the share delivered, and the median delay:

| Streams, packets a second | Bytes | Fabric | GStreamer | Baseline | Against the best |
|---|---|---|---|---|---|
| 1 to 1,000, 1,000 | 108 | 414, 100%, 65 ms | 159, 15%, 1.5 s | 133, 14%, 2.1 s | 2.6 (2.2 in another run) |
| | 1,164 | 313, 100%, 65 ms | 190, 17%, 0.5 s | 154, 15%, 2.1 s | 1.6 (1.7) |
| 100 to 100, 1,000 | 108 | 133, 100%, 62 ms | 47, 100%, 0.3 ms | 117, 100%, 1.8 ms | 1.1 (1.0) |
| | 1,164 | 95, 100%, 62 ms | 44, 100%, 0.2 ms | 124, 100%, 1.6 ms | 0.8 (0.9) |
| 2,400 to 9,000, 250 | 396 | 145, 99.5%, 66 ms | 149, 61%, 0.5 s | 64, 4%, 2.4 s | 1.0 (0.9) |
| | 1,164 | 120, 85%, 66 ms | 147, 45%, 0.4 s | 37, 2%, 2.4 s | 0.8 (0.8) |

The last two rows fill all 16 CPUs, and in the worst run the first of them delivered 85%. The rest went out as silence: no packet had
wrong content. At 1,000 packets a second that shape asks for 9 million a second, and the fabric delivered 1% and 0%.

The 60 ms is by design: a frame of 20 ms and a link offset of 40 ms, in which the input is buffered, made into frames and packed
again. A peer that keeps up adds under 2 ms.

## Router to router

Packets forwarded for each second of the routers' CPU, in the same runs. A copy that many outputs share counts once.

| Streams | Small | Large |
|---|---|---|
| 1 to 1,000 | 50,000, or 0.3 times the best peer | 48,000, or 0.3 |
| 100 to 100 | 2.0 to 2.2 million, or 15 to 19 | 1.1 million, or 9 to 10 |
| 2,400 to 9,000 | 2.0 to 2.6 million, or 14 to 16 | too overloaded to read |

With one input the routers carry 5,000 packets a second, so the figure is their idle cost. Elsewhere bytes and ticks are the cost,
as in [cores.md](cores.md).

## What was tried

| Change | 1 to 1,000, small | 100 to 100, small | Kept |
|---|---|---|---|
| start: each packet leaves when it is due | 385, with 81% delivered | 101 | |
| outputs take turns, so that up to 12 packets leave in one call; queues hold packets end to end; inputs file samples by runs | 487, with 99.7% | 143 | yes |
| 250 outputs to a node, not 500, so that no node fills its core | 418, with 100% | | in the benchmark |
| turns for 15 calls a millisecond, not 25, and up to 16 ms for 4 ms packets | 403 | 139 against 133; 2,400 to 9,000 gave 136 against 145 | no |
| receivers take batches whole (`--offload`) | 758 to 798 | | a measurement only |

We guessed that a packet in a batch would cost 0.2 us, as on a trunk. It costs 2 us, because a plain receiver needs the batch cut up
again, and over loopback the sender pays for that and for delivery too. The kernel has 90% of the samples from 1 to 1,000, and about
73% in the other shapes, with no single large cost in ours. One call cannot reach two addresses, so only longer bursts would save
more, and AES67 allows a sender 17 ms of jitter. With one output for each input, the fabric also pays for two sockets' work as
a peer does, and for three trunks besides.
