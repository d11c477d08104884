# Runs: fewer bytes, fewer times

## Problem

At 8404864 Larkspur moved 9.7 GB and 60 million packets a second. Each packet had 32 bytes of label, RTP header and clock stamp, and a picture's had row headers too, so
a frame's 3.1 KB of content took 4.1 KB. Work done for each packet was 2.8 of its 10.3 cores, and copies another 2.6. A backlog could hold 30,000 packets of a flow, which
ruled out 2160p50.

## Roofline

Worked out, not measured, for a core that copies cold memory at 10 GB/s. 60 million packets, 27 to a frame, are 2.2 million frames crossing a link each second.

| A second | Least | Cores |
|---|---|---|
| content on all links, on both planes | 6.9 GB | |
| copied into and out of the kernel | 13.8 GB | 1.4 |
| copied into datagrams, since a router's outputs each want other flows | 6.9 GB | 0.7 |
| into feeds, and from them into 9,000 rings | 2.4 GB | 0.25 |
| sends and as many receives, of 65 KB each, at 3.7 us a pair | 106,000 | 0.4 |
| wake-ups, twice a frame in 108 processes, at 15 us | 11,000 | 0.2 |

That is 3 cores, with no clocks and no control. Runs leave 7.6 GB/s, a tenth over the least.

## The design

A run is some consecutive packets of one flow, of one size, behind one 20-byte label. **Trunks carry no RTP.** A packet's number already gave its timestamp, and
every edge cut its output afresh from whole frames, so the headers were only ever checked and thrown away. A picture's packets are now equal slices of it as it lies in memory.
The input writes it where the backlog keeps it, and a feed takes a run with one copy.

| Question | Options | Chosen |
|---|---|---|
| Runs of 960 and 1,152 bytes pack badly into datagrams of 1,472. | pad; size runs to fit; cut at any byte; cut between packets | Between packets. Any byte would end padding, but repair, loss and feeds all count in packets. |
| Each hop's cuts would add up, to 16 runs a frame after six. | | The packer gives one label to parts that follow each other. |
| How does a feed know what it has? | a record a packet; a list of stretches | Stretches. The second plane's copy is dropped on two comparisons, and 2160p50 needs no table. |
| Where is that list? | a small vector in the feed | It spilled to the heap for good at the first changes of a clock's claim, and searching it was 1.5% of an 8-core machine. The latest stretch now lies in the feed, and that search left the profile. |
| Big packets | copy; gather; resend whole datagrams | 32 KiB or more of datagrams that lie end to end go on uncopied. Gathering had [lost before](tradeoffs.md). |

A lost datagram now takes parts of three or four flows and not one packet of each of nine. The other plane cuts them elsewhere, and repair names packets as before.

## Runs against single packets

`experiments/single-packets` gives every packet a label of its own, with all else the same. That flatters it, since the old header was 12 bytes longer. Both have slots.
Runs were made in turn, for 8 to 10 s each, which is too short to rank take times.

| Cores | 8404864 | Single packets | Runs |
|---|---|---|---|
| Larkspur, `match-day`, 32 Zen 3 cores | 15.6, 12.2, 12.6 | 16.3, 14.6, 13.1 | **11.7, 11.0, 10.8** |
| CPU seconds that the host withheld | 4, 0, 0 | 3, 0, 0 | 1, 0, 0 |
| a quarter of it, on a slower machine of 8 cores | 6.25, 5.99, 6.48 | 3.99, 4.32, 4.15 | **3.57, 3.37, 3.36** |
| `drawn-day --scale 0.3 --seed 4102`, Zen 3 | | 8.90 | 7.76 |
| `--scale 0.05`, seeds 4102 to 4104, 8 cores | | 3.40, 4.73, 4.61 | 3.27, 4.30, 4.22 |

| Those runs of Larkspur | 8404864 | Single packets | Runs |
|---|---|---|---|
| GB/s on loopback | 9.6 to 10.1 | 8.5 to 8.9 | 7.6 to 7.9 |
| `rss_mib` | 2,943 to 2,953 | 2,926 to 2,938 | 2,617 to 2,629 |
| clean frames | 100% | 99.994% to 99.997% | 100% |
| salvos failed, of 15; single takes, of 1,454 | 0; 5 | 0; 4 | 0; 0 |
| median single take, ms | 22.9 to 23.2 | 22.8 to 23.0 | 22.5 to 23.6 |

**Larkspur is at 0.88 of 8404864 on that host, and misses both 0.75 and 0.6.** The quarter's 0.55 misled us: it has all 48 routers and a quarter of the media, so
it mostly shows what fewer wake-ups save. At full size, single packets in slots cost more than they did on 2 ms ticks. Other changes came between, but the likely cause is that a slot's
10 ms of media no longer fits a core's cache between its arrival and its sending. With 2 ms ticks, runs of two packets gained nothing on the quarter (5.9 to 6.6 cores against 5.9 to 6.0).

A profile of Larkspur on a busy Zen 5 has 47% in the kernel. The largest parts all wait for memory: the kernel's copy out 8%, the routers' walk over labels 7%,
`memmove` 6%, packing 4%, and zeroing socket buffers 3%.

Three changes to the routers' fetching were tried, and none was kept. Each had one or two runs on noisy hosts, so a gain of a few percent would not have shown.

| Tried | Result |
|---|---|
| not fetching whole datagrams ahead of the walk | the walk, packing and `memmove` were 7.4% of the 8-core machine |
| nor fetching ahead in the packer | 7.8%: the wait moved into `memmove`. With both kinds of fetching it had been 6.5%. |
| walking a batch's datagrams side by side, to fetch only labels | the media path's samples were 0.55 and 0.50 of the kernel's, against 0.55 and 0.51 |

Left to try: sending a big router's slot in parts that fit its cache.

## Sources that hold packets back (lost)

`experiments/held-runs` was built first, on free 2 ms ticks. A source kept packets until a link that is a third full could only just carry them by the frame's end, and sent
sound as soon as its clock's confirmation passed a frame's end. That made about six runs of a frame's 27 packets, delayed no frame's last packet, and passed both `microburst` drills.
The quarter took 5.26, 5.28 and 6.16 cores against 5.93 and 6.02. Slots make as few runs with no rule in the source, and save the wake-ups too, so the holding went.

## Memory

| Larkspur, MiB (`bench/memory.py match-day`) | 8404864 | Now |
|---|---|---|
| routers' media | 824 | 645 |
| nodes' media | 398 | 253 |
| heaps | 381 | 348 |
| rings | 320 | 320 |
| program and libraries, counted for each process | 1,004 | 1,039 |
| `rss_mib`; with shared pages counted once | 2,948; 1,853 | **2,624**; 1,492 |

The goal of 2,048 is missed, and code alone is half of it. `many-nodes` took 6,469 MiB in a run that overloaded that host, with 3,488 of it code. Counted once, it was 2,778.

| Change | By itself |
|---|---|
| A feed is as long as its own destinations need, and 40 ms more, with no records and no rounding to a power of two. | 25 KB for a source's three feeds became 16, by arithmetic |
| Below 32 MiB, only what `fabric up` expects is on huge pages. | the quarter's media 408 MiB against 302, at 2.77 and 2.75 cores |
| Forwarding tables come in pages, made when a stream first needs one. | not measured alone; up to 0.7 MiB a router |
| Flows share rows before the catalog is built, and outgrown tables go back while the plant loads. | a small node's peak had been that of loading; it now is that of running |
| Receive chunks that lie idle for 15 s are freed, and free pages go back after 10 s more. | a test's burst of 24 MiB returns to under 3. It does not lower a peak. |
| **Reverted:** a router counts its backlog's age from capture, not from arrival (7b10c4e). | We expected 90 MiB. The quarter took 214 MiB against 215, and a far venue's take missed its frame. |

## Not done

- A router still keeps every stream for the plant's largest link offset. A take to a long offset may call any flow, and would otherwise be cold wherever only tight destinations watch it.
- Padding is about 4% of the bytes, by arithmetic. The stamp is repeated in each label, though a source's runs share it: 2% more.
- Admission still counts a flow with an RTP header on every packet, which overstates Larkspur's by about a third.
- Feeds are still copied into rings, since several destinations share one.
