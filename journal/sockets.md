# Sockets on real networks

## One peer used up another's buffer

**Problem.** A datagram counts against its socket until it has left the host. All neighbours shared one sending socket, and all plain
RTP another, so packets that waited for a slow interface, or for ARP to a receiver that was switched off, filled the buffer for everyone.
Loopback never queues, so no drill had shown it. Four 320x180 flows between two network namespaces, with red under `tbf` at about half their rate
and blue healthy, one run each on a busy host:

| Frames marked in 5 s, of about 510 | 4 MiB limit | Debian's 208 KiB |
|---|---|---|
| one shared socket (8404864) | 245 | 500 |
| shared until full | 0 | 0 |

**Options.** Only the last was built. The others were ruled out by reasoning.

| Design | Why not, or why |
|---|---|
| A connected socket for each peer | It also receives that peer's traffic, so every wake-up reads one socket for each neighbour. A node with 1,000 outputs would make 1,000 calls where `sendmmsg` makes 16. |
| A sending socket for each peer, always | No more reads, but the same loss of `sendmmsg`, which trunks may come to use too. |
| A socket for each plane | Mends the slow interface, but not a dead neighbour or receiver in the same plane. |
| A buffer too large to fill | Needs `CAP_NET_ADMIN`, and enough dead receivers fill any size. |
| **One socket until the kernel says `EAGAIN`** | A healthy plant makes exactly the calls that it made before. |

The host that is refused gets a twin socket at once, and the send is tried again there, so it loses nothing. It need not be the culprit: whoever
is refused moves, and comes back when both buffers have emptied. A wrong guess about that costs one more socket and no packet.

A twin must keep the source port, since that names the link and is in IS-05. So twins share it with `SO_REUSEPORT`, and a one-instruction filter
gives all arrivals to the first socket. The option is set after `bind`, so a second copy of a process is still refused the port.

**What is still shared.** Neighbours at one address of a process share its receiving buffer, which it empties at each wake-up. With an address for each plane,
each plane has its own, at the price of two more reads at each wake-up. Peers behind one slow interface share that interface's queue.

## Knowing that an output is not being sent

`sendmsg` succeeds for a host that does not answer ARP, and by default also when the interface's queue drops the packet. `IP_RECVERR` reports
the second. The first plan was to read "host unreachable" from its error queue too. But those errors are ICMP, which the kernel limits to
bursts of 50 for the whole host, so of 100 dead receivers most would never be named. A node that sends beyond loopback reads the kernel's
ARP table once a second instead, off the media thread. `IP_RECVERR` makes any ICMP error fail the next send, to any host, so such a send is tried again with the option off.
Three plain retries came first, and the two-network test then lost 5 packets once: ARP gives up on a whole queue at a time, and its errors can outlast them. On 4 busy cores 5 of 12 runs failed a send, and now 0 of 12.

## Debian's 208 KiB

The package raises the limits through `sysctl.d`. `AmbientCapabilities=CAP_NET_ADMIN` would also do, but gives a web server the run of the host's network.
In a container neither works, so the process adapts too. It used to empty its sockets every 0.5 ms above a fixed 600 MB/s; that rate now follows from
the buffer, and under a low limit the live socket wakes it. One 1080p25 flow on two planes, with the limit emulated, one run of 6 s each on a busy host:

| | Frames marked, of 152 | Overflows at the output node | Its wake-ups a second |
|---|---|---|---|
| 8404864, 208 KiB | 152 | 8,673 | 390 |
| now, 208 KiB | 0 | 192 | 2,650 |
| now, 4 MiB | 0 | 0 | 240 |

So it plays, but on repairs and the second plane, at eleven times the wake-ups. `up`, the log and an alert still name the limit.

## A pause that outlasts the buffer

**Problem.** 4 MiB is 16 ms of 2 Gbit/s, or nearly twice that with the kernel's allowance for overheads. A 30 ms pause of a Small National output node overflowed it.
Repair mended most of the gap, but the loss counted against both planes.

| Design | Why not, or why |
|---|---|
| Raise `rmem_max`, or force a larger buffer | It needs root, and helps no container. |
| A thread that only reads | A host's pause stops that too. |
| A socket for each stream | One 1080p50 stream is 2 Gbit/s by itself, and small flows share their batches. |
| Deal arrivals at random, and read a batch ahead from each socket | Those batches would be lost to a successor, and would lie out of order in memory. |
| **Deal them at random, and peek at each socket's next stamp** | Chosen, and the only one built. The sender does nothing. It costs a peek for each batch, and a `poll` for every few. |

The oldest head is safe to take once every empty socket has been looked at since that head was seen, so no clock is read. A port gets its twins when 50 ms of
its traffic would fill one socket, and keeps them. The peek also tells the next datagram's size and sender, so those that GRO left apart are laid end to end as one batch.

| `stall-overflows-a-socket` on real processes, two runs | Batches dropped | `protection` |
|---|---|---|
| one socket | 296, 279 | not `both` |
| eight | 0, 0 | `both` |

**This does not mend networks where GRO cannot merge.** The small simulated drill for that passed with deeper sockets alone, and we took it for mended. But Small National with split
batches was still only 56% clean in simulation, which does not model the joining. On real processes, two routers with 1 Gbit/s each of lone datagrams took 0.82 cores in all, against 0.72 with one socket
(one run each). So the peek for each datagram costs a little more than joining saves. Reading ahead with `recvmmsg` is the next thing to try.

## A path MTU that is too small

The first `EMSGSIZE` used to turn on fragmenting for the whole socket, for good and in silence. Now only that host's twin fragments, each such datagram is counted, and the
log gives the MTU. Dropping the packets would be louder, but would take a picture off air that can still play. A switch that drops large frames without a word is not detected.
