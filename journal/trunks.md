# Trunks, joins and backfill

## Problem

Larkspur moves 56 million packets a second across its hops. A datagram costs the kernel 3.7 us however it is sent,
so one datagram a packet would need 200 cores. A take must also not wait for a new frame to be captured and
carried, which is 60 ms by itself at a 40 ms link offset.

## Moving packets

One hop, sending and receiving on one core, from throwaway programs on a shared 32-core virtual machine (allow 25%):

| Strategy | 124-byte packets | 240 | 1,200 |
|---|---|---|---|
| one datagram a packet | 3,830 ns | 3,910 | 3,880 |
| `sendmmsg` and `recvmmsg` | 3,700 | 3,830 | 3,610 |
| GSO and GRO, one packet a datagram | 124 | 135 | 199 |
| packed into datagrams | 352 | 776 | 3,760 |
| **packed, with GSO and GRO** | 22 | 47 | 206 |

GSO alone needs equal sizes, which mixed flows lack. So packets are packed, each behind a 4-byte label.

**Two lanes.** Waking on every arrival costs CPU, and waiting for a tick at each of twelve hops would add 12 ms to a
cold take on average. So live media waits for the tick, while joins and backfill go to a second socket that wakes the
receiver. Urgent wake-ups turned out to be about a tenth of a router's.

## Keeping the recent past

A ring for each flow would cost a second copy of every packet, to a scattered address. Scanning one log would cost about
1 ms for each join. Neither was built. Packets stay in the buffers that the kernel wrote them to, and a 16-byte index
entry, written in order of arrival, points back to the same stream's previous packet.

**Packets are numbered from the epoch.** The first plan asked for backfill by timestamp. But then a router cannot tell
whether it holds all of a range, and repairing one packet of a large picture resends the picture. With the sequence number
a function of time, a node names exactly what it lacks, a router knows exactly what to ask upstream, and a join with
backfill and a repair are the same message. The price was a limit of 30,000 packets of one flow in the backlog time, until [runs](runs.md) made room for 32 bits.

## What failed

| What happened | How we knew | Cause and fix |
|---|---|---|
| The first full run took 28.5 cores and marked 97% of frames. | 1.4 million repair requests a second, and 2.4 GB/s of backfill. | One stall made every packet overdue. Asking for them all kept the plant overloaded for good. A node may now ask for 2% of what it receives, and for nothing past its due time. The same run then took 17.4 cores and marked none. |
| Backfill was sent twice, and passed through routers unpaced. | The `microburst-backfill` drill. | Relayed backfill now waits for spare capacity too, and a stream that is waiting is not queued again. |
| Flows moved back to a restarted router before it knew which links were down. | 12 of 200 seeds of `router-loss`. | A returning link stays down until both ends' link states agree. |
| Status showed `both` where the two planes passed one router. | Reading the status of a plant with one hub. | A node compares its two paths. |

[cores.md](cores.md) has the work on CPU cost, and [stalls.md](stalls.md) the work on the tail.

## Smaller rules of the media path

The label has the stream, the first packet's number and the sender's [clock stamp](../docs/clock-protocol.md#on-the-wire). A spare input's also has a tag for its foreign stream, which playout checks against the route's.

If a slot's media would fill a link for over 2 ms, or half a socket's buffer, it is sent in up to 16 parts.

A node that only receives wakes when it has frames to write: at least every 15 ms, or 40 when idle. A source's node and its routers wake at least every 4 ms, to [confirm its clock](../docs/clock-protocol.md#confirmation),
and other routers between sources every 8 ms. `bench/wake_ups.py` adds up `fabric_wake_ups` for each kind of process.

A socket holds only `net.core.rmem_max`. Where 50 ms of traffic would fill one, several share it, so that a pause of the host loses nothing ([journal](sockets.md#a-pause-that-outlasts-the-buffer)).

A row names the neighbour that its stream must come from, and lapses 160 ms after the router last woke. The router gets a copy only to keep a backlog, or for a neighbour that the kernel cannot reach.

A stream that is left goes on arriving for a round trip. If it is joined again meanwhile, it is ignored until that join is answered, since a hole will follow.

Repairs must not feed an overload, so a node may ask for only 2% of the packets that it receives, and 2,000 more a second. A lossy path gets four times its measured loss besides. Flows share this equally.

Each hello also names its sender's [edition](../docs/changing.md). Streams go by number, so nothing is taken from a neighbour unless one end's edition leads to the other's.

| Figure | Is | Follows a change in |
|---|---|---|
| delay | the quickest crossing in 250 ms, so a host's pause does not count | 1 s |
| jitter | the usual span from the quickest crossing to the slowest | 2 s |
| loss, and the length of its bursts | taken over the last 16 losses, without outages | four losses |
| rate | what arrived in a second when the link queued and lost over 8% | 2 s, and is kept for 10 s |

It first reads what was sent to it meanwhile, and gives its routers 15 ms in case they stalled too. An output whose take still lacks media then waits by itself, for no longer than the stall lasted,
or 300 ms more if links may have gone down. After that the take misses, and the old source plays on. Frames that are over 100 ms late are left out ([journal](ready-at-the-frame.md)).

## Rules of backfill and repair

Keeping media doubles the cost of forwarding it, so a router leaves that to a process just upstream if the link is short, lightly used and clean.

The oldest 60 ms and a round trip's worth leave at once, and the rest follows four times as fast as it plays. So a take waits no longer for a longer link offset.
On a line that a few sources would fill, to outputs that all have one link offset of 200 ms or more, the flow's live media queues behind its backfill until it has caught up, and no part of it is sent twice. There, an output whose link offset is much longer than that of another on the same flow does wait longer ([journal](narrow-lines.md)).

On a narrow or nearly full link, each request for a repair is answered once in a round trip.
A repair would be too late for a take's first frames, so a lossy link with room to spare carries those two or three times.
