# The real bottleneck in pg_test

## Problem

RohanKolappa/pg_test is a media server with a live relay, and it stops scaling long before a plant of 2,400
sources and 9,000 destinations. An outside reading blamed five things. We needed to know which was true before
designing around any of them. It has no licence, so none of its code was read for this project: the figures here
come from an earlier run that built its relay and drove it with 1,200-byte packets, 1,000 a second a stream, on a
shared 32-core virtual machine. Allow 25%.

## What was blamed, and what was found

| Guess | Finding |
|---|---|
| Minute files, read in sequence | Playback only. Live routing reads no file. |
| A single index | Not a bottleneck. Each reader has a small copy. |
| Blocking I/O | Disk reads block. RTP sockets do not. |
| Private 512 KB buffers | They belong to export tools. |
| A serving path for each stream | True of playback. The live relay has 5 threads at any size. |

All five were wrong for live routing. **One send thread makes one system call for each packet for each receiver**,
and spends 81% of its time there. It stops near 150,000 packets a second with cores to spare.

| Inputs to outputs | 1 to 150 | 1 to 500 | 1 to 1,000 | 2,400 to 9,000 |
|---|---|---|---|---|
| Delivered | 100% | 31% | 15% | 1.2% |
| Median delay | 1.8 ms | 1.4 s | 3 s | 4.4 s |

## Options

| Option | Result |
|---|---|
| More send threads | Three gave 333,000 to 400,000 packets a second. Larkspur moves 55 million across its hops. |
| `sendmmsg` | 3,700 ns a packet, against 3,830. The cost is the kernel's path for a datagram, not the call. |
| Fewer datagrams | 22 ns a small packet, packed and moved with GSO and GRO. See [trunks.md](trunks.md). |

## What we took from it

- Cut the number of datagrams, since nothing else moves the cost.
- Copy a flow once a link, not once a receiver.
- Its delays of seconds come from queues bounded by bytes. Ours are bounded by age.
- Its control shares the packet threads. Ours is a separate process that no media passes through.
