# Beside the peers

## Problem

The goals are twice the best peer's packets a core with plain RTP at both ends, and 20 times from router to router.
**The first is met only for small packets from one input to 1,000 outputs, and the second only for small packets from 100 inputs
or more.** The latest figures are [those of 0.7](figures-0.7.md#beside-other-relays). The next three sections are the first version's.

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

## The second round

| Change | Why | Kept |
|---|---|---|
| packets are made as they leave, from the frame in the ring | each byte was copied three times, through a queue of 177 KB for each output | yes |
| audio stays in its socket until capture needs it, for 15 ms at most | a call read only one to four packets, and each found its stream's state cold | yes |
| an input's newest run of samples is kept outside the interval set | a packet in order allocated a tree node | yes |
| a batch's datagrams are padded only to the fullest | a fifth of the bytes were zeros with 1,200-byte packets | yes |
| `burst`, up to 16 ms | 6 to 23% more | as a setting: a longer default would break receivers that the manual had promised less |
| reading inputs on a fixed, slower beat | | no: it would take its period out of the input buffer. Reading on demand takes nothing |
| outputs of one flow sharing one slot of the ring | reasoned at 6% in one case | no: a slot could be reused while another output still pointed to it. They now share a copy |

Run alternately five times on a busy machine, 300 inputs to 1,125 outputs went from 124-139 to 134-195 thousand with small packets, and from
104-134 to 126-139 with large ones. Every pair gained. Single runs minutes apart told us nothing: in one, the new code looked 40% slower.

What is left in an output node is 80% kernel, and 9 to 14% one copy of cold bytes. A router that carries only 100,000 packets a second
spends about half of its time on ticks and clocks, so its multiple is a measure of its load as much as of its forwarding.

## The third round

`perf` on a quarter of the largest shape gave three quarters of all CPU to the output nodes. Of theirs, 78% is inside `sendmmsg`, and 51%
is the receivers' half of loopback: cutting up the burst, finding the socket and queueing. Input nodes are 68% kernel, and routers 74 to 81%.

| Change | Result | Kept |
|---|---|---|
| a turn holds a whole number of packets, outputs share wake-ups and calls, and datagrams forbid fragments | not measured apart in this round | yes |
| the launcher counts plain RTP in a node's load | it had pinned 16 cores of work to 12 CPUs, and 7% of packets left as silence | yes |
| an input's samples are fetched ahead of capture | that stall was a tenth of an input node's time | yes |
| outputs of one flow send from one copy of its sound | our own code fell from 15% to 10% of an output node, in three pairs of profiles. From 1 to 1,000, large, four of six pairs of runs gained (329-439 against 312-426 thousand) | yes |
| in the benchmark, nodes are sized by packets, and two routers carry everything, not eight | 2,400 to 9,000, small: 163 to 187-202 thousand, and the routers 1.05 to 2.2-2.8 million | yes. **This is no gain in the product**: 60 processes had been paying idle costs |
| input buffers on huge pages | 126-136 against 124-145 thousand (100 to 100, large) | no |
| input buffers of 40 ms, to stay in the cache | 136-145 | no: within the spread, and an early sender needs the room |
| not asking for the sender's address | 119-128 | no |
| the whole plant on one or two CPUs, for warm caches | 144 and 155 against 143, on a busy machine | no |
| `burst` at 16 ms | 171-232 against 124-188 (100 to 100, small), on a host that withheld time | still a setting |

Multicast would avoid the cost of fan-out altogether, but it is not the output that the peers make. Longer default bursts would break
receivers that the manual has promised less.

For a while the launcher gave media no real-time priority on [any crowded host](overload.md). That cost this benchmark's largest shape frames: with large packets on
Zen 3, six runs delivered 66 to 100%, and three with the priority kept, taken in turn with three of them, 99.98 to 100%. With the rule narrowed, three more
delivered 99.9 to 100%, in turn with 87, 94 and 100%.

## The floor that the kernel sets

All of this is from the idle Zen 3 machine, in two runs unless it says otherwise.

**Sending.** `experiments/send-calls/run` times a sender that does nothing else. Microseconds for each packet received:

| Bytes, packets in a burst | `sendmmsg`, as in the product | Connected sockets | io_uring | Zero copy | A packet socket |
|---|---|---|---|---|---|
| 108, 1 | 4.9, 4.8 | 5.7, 5.7 | 5.2, 4.8 | 7.4, 6.9 | 4.0, 3.7 |
| 108, 3 | 2.3, 2.7 | 2.7, 3.3 | 2.6, 2.6 | 3.1, 3.4 | 2.4, 2.2 |
| 108, 4 | 2.0, 2.3 | 2.3, 2.4 | 2.0, 2.2 | 2.6, 2.7 | 1.7, 1.8 |
| 108, 12 | 1.4, 1.4 | 1.4, 1.8 | 1.4, 1.5 | 1.7, 1.4 | 1.5, 1.1 |
| 1,164, 3 | 2.8, 2.7 | 3.3, 2.9 | 2.7, 2.8 | 3.1, 3.1 | 2.4, 2.8 |
| 1,164, 4 | 2.2, 2.3 | 2.8, 2.6 | 2.5, 2.5 | 3.1, 2.9 | 2.4, 2.3 |
| 1,164, 12 | 1.5, 1.9 | 1.8, 1.9 | 1.8, 1.7 | 2.2, 1.8 | 1.7, 1.6 |

Connected sockets, io_uring and zero copy are three attempts in a row on the top cost, and none gains. On a busy machine io_uring twice looked 20%
cheaper; `perf` counted the same samples for both ways, and the gain was gone on an idle one. Loopback copies lent pages anyway.
A packet socket skips the route lookup, and saves a fifth on single packets and up to that on small bursts. We left it: it needs a privilege and
our own ARP and routing, and it passes round the host's firewall.

**Receiving.** `experiments/receive-calls/run`, three runs: epoll costs 1.5 to 1.8 us a packet, reading each socket in turn as the product
does 1.3 to 1.5, and multishot io_uring 1.3 to 1.6. Without arrival stamps it is 1.2 to 1.4, and one socket for all streams 1.0 to 1.2, but an input needs
its stamps and its own port.

| Shape | Twice the best peer allows | Bare calls: send, receive, two routers | The fabric |
|---|---|---|---|
| 1 to 1,000, small and large | 1.8 and 2.0 us | 1.4 and 1.7, for bursts of 12 where it sends 10 | 1.7 and 2.1 |
| 100 to 100 | 3.6 and 4.0 | 4.0 and 4.7 | 5.0 and 7.7 |
| 2,400 to 9,000 | 3.9 and 4.0 | 3.0 and 3.3 | 5.1 and 6.7 |

From 100 to 100, the bare calls alone miss the goal. From 2,400 to 9,000 they would meet it, but they were timed with 1,200 sockets on an idle machine. With
9,000 and nearly every CPU busy, the output nodes take 3.8 and 4.6 us a packet, and the profile above puts 87% of that in the kernel.

**Routing.** `experiments/bare-router/run` passes one trunk on every 2 ms, with no clock, control or look-up. Millions of packets for each second of CPU:

| Packets a second, bytes | Goal | Fabric | Passed on as received, and kept | Repacked, as in the product | Gathered | Two calls a tick | Zero copy |
|---|---|---|---|---|---|---|---|
| 4,000, small | 5.4 | 0.09 | 0.18, 0.21 | 0.18, 0.18 | 0.17, 0.18 | 0.15, 0.19 | 0.18, 0.17 |
| 100,000, small | 2.7 | 2.4 | 3.1, 3.7 | 5.2, 3.0 | 4.2, 3.5 | 3.9, 3.6 | 3.3, 2.6 |
| 100,000, large | 2.5 | 1.2 | 1.9, 2.0 | 1.4, 1.4 | 1.5, 1.7 | 1.7, 1.2 | 1.3, 1.1 |
| 600,000, 416 | 2.6 | 2.6 | 3.8, 4.9 | 3.5, 5.1 | 3.6, 4.3 | 3.2, 5.2 | 3.4, 4.1 |
| 600,000, large | 2.5 | 1.1 | 3.2, 1.9 | 2.9, 2.5 | 2.8, 2.6 | 2.8, 2.5 | 1.9, 1.9 |

Gathering, fewer calls and zero copy gain nothing beyond the spread. With one input, and with 100 large ones, even the bare loop misses the goal.
An idle router takes 0.03 cores for its ticks and clocks, which is three quarters of its cost with 100 small streams.
**The last row's gap is not explained.** The bare loop ran on an idle machine and the routers on a full one, whose memory the nodes keep busy; we did not
test whether that is the whole cause.

## Read against the standards and the kernel

| Source | Mismatch | Now |
|---|---|---|
| RFC 8331 | A marked data level sent whatever its buffer last held as length and count. The test counted those packets and did not read them. | zeros |
| RFC 8331 | A frame of data that had lost its first packet, or the end of its second field, was played as whole. | its start is checked against the frame before, and its last packet must have the marker |
| RFC 8331 | The invalid field value 01 was taken. | malformed |
| RFC 8331 | An interlaced frame's two fields leave in one packet. | [a packet for each field](bugs/interlaced-data-leaves-in-one-packet.md) |
| RFC 4175 | Rows of a second field were drawn into a progressive picture, so ffmpeg's interlaced stream played scrambled and unmarked. | malformed |
| RFC 8285 | An element with id 0 and a length was skipped as padding. | it ends the walk |
| RFC 3550 | All of a node's sender reports left at one moment, each second. | at random intervals |
| RFC 3550 | No BYE is sent when a node stops. | [kept, since ffmpeg ends at one](bugs/no-bye-when-a-node-stops.md) |
| GSO | It needs equal sizes, and 1080-line packets differed by a row header, so they left one or two to a call. | four equal packets to a row, twelve to a call |
| GRO | Inputs did not ask for it. | they do |
| epoll | A wake-up read at most 256 inputs. | all |

The limits of 64 datagrams and 65,507 bytes to a batch, and the fallback where a route cannot segment, were right.

## After runs and slots

Two rounds of 1.5 s on an 8-core Zen 5 machine, with 4 CPUs for each relay. It had no GStreamer, which was the better peer from 1 to 1,000 by 20 to 28% before, and the largest shape does not fit on it.

| Shape | Bytes | Baseline | Fabric | Multiple | The routers' multiple |
|---|---|---|---|---|---|
| 1 to 1,000 | 108 | 249, 256 | 619, 647 | 2.5 | 0.4 |
| | 1,164 | 221, 250 | 498, 586 | 2.0, 2.65 | 0.4, 0.7 |
| 100 to 100 | 108 | 165, 185 | 240, 279 | 1.3, 1.7 | 29, 30 |
| | 1,164 | 148, 154 | 158, 174 | 1.1 | 12 |

**Twice is still not met from 100 to 100.** With small packets the routers are now 8% of the cost, the input node 36% and the output node 54%, so what is left is the two sockets' work measured above.
Threads do not lower a cost for each core, and nothing new was tried on it.

## After huge rings and fewer wake-ups

Two rounds of 2 s from 100 to 100, in turn with the build from before them, on an 8-core Zen 5 machine whose host was busy. Thousands of packets for each second of CPU:

| Bytes | Baseline | Before | After | With `burst` at 16 ms |
|---|---|---|---|---|
| 108 | 122 to 134 | 158, 169 | 155, 162 | 214, 222 |
| 1,164 | 104 to 113 | 113, 131 | 113, 122 | 142, 140 |

**Nothing moved, and twice the baseline is still missed.** With small packets, the output node's `sendmmsg` is 53% of all the samples and the input node's `recvmmsg` 22%. That is 4.8 us a packet, where twice the
baseline allows 4.0 for everything. All of our own code is 15%. With large ones the two calls are 50%, the trunks' calls 16%, and our copies 8%. No call or wake-up is made for a single packet: inputs are read ten or more at a time,
and outputs share calls. The ways of calling the kernel were compared [above](#the-floor-that-the-kernel-sets), and were not tried again. Only longer bursts gain, and at the most that AES67 allows they give 1.75 and 1.27 times the baseline.
