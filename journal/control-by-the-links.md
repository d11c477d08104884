# Control by the plant's links

**The problem.** Control was one TLS connection from each process to each replica, at one address. On three hosts in network namespaces, with a ground on two lines of 30 ms, cutting the line that held that address
stopped every take of its cameras, while the other line brought them all. No drill showed it, since injected faults move control to the shortest surviving path at once, as no IP network does.
A lost segment also holds up every message behind it, and a venue behind NAT has no such connection at all.

| Option | For | Against |
|---|---|---|
| A connection in each plane, and datagrams beside it | no router on the way | The ground's node has one address, and only its routers are on both lines, so it needs another plant file. Nothing for NAT. Twice the connections. Not built |
| Everything by the links, in both planes | one mechanism | Every report wakes every router on its way, twice, and waits for a starved one. A room's router already waits longer for a CPU than it runs ([the figures](where-the-time-goes.md#what-the-machines-did)). A removed process could not be told. Not built |
| Reports and grants always both ways | no stall to find | Larkspur's 60 nodes would send 1,800 of them a second, each over several hops in two planes. Not built |
| **Direct first, with a copy by the links when that stalls, or is urgent** | costs nothing while calm, and a starved router harms no message that can go direct | the first 0.2 to 0.4 s of a cut lose what is not urgent, which reports then fetch |

The copy is added, and never replaces the direct message. So a wrong guess costs a repeat, which the protocols bear already, and no message is later than before.

## The parts

- **A stall is found by the kernel's acknowledgements,** before each write. Silence from the process would have had every node send twice to a replica that was only busy.
- **The sender names the route** (`mesh/control_routes.h`), so routers keep nothing, and each checks where a parcel really came from.
- **Slices** (`mesh/slices.h`) are our own. Of Debian's libraries, ENet and UDT own their sockets, usrsctp has one clock and one state for a whole process, which the simulator cannot use, and ngtcp2 needs a second TLS library and a certificate, which a host that dials in lacks.
  They keep to an eighth of the narrowest link, and to 64 slices a round trip.
- **Keys are end to end.** The links' seal alone would have shown control to whoever reads a link, and let a host with a revoked certificate back in. They are exported from the direct connection's TLS session, or from a handshake that goes by the links.

## Figures

Simulated, by `sim_test --gtest_filter=Detour*`, on two lines of 20 and 25 ms, with three seeds:

| | |
|---|---|
| of 1,000 messages 10 ms apart with 2% loss, those later than the slower line: by the stream | 87, 88, 73 |
| the same, urgent | 0, 0, 0 |
| 2 MB with 1% loss, on 100 Mbit/s, as one line is cut | 1.6, 2.6, 1.7 s |

The simulated stream resends after 2 ms and a round trip, which is kinder than TCP. The simulator finds a stall only under the `direct_cut` fault, and not in a burst of loss.

With every direct connection cut from the start, `cut-off`, `salvo-order` and 59 drills that the search once found all still pass. `replant` breaks no promise, but fails takes: those of its first 0.2 s, and those of operators who lose their way to a replica's HTTP.

On the three real hosts, six takes of the ground's cameras in the two seconds after the cut were all accepted, in both of two runs, and so was one after the ground had restarted with that line still cut.
Copies stopped once it was mended. In the first run the machine was starved by then, so that a last take was refused and copies went on.

**Guessed wrongly.** That a handshake by the links would be rare: a process on a long line began three at its start, before its first dial had ended. It now waits a second.

## Hints and pushes as urgent messages

Two calls in `Publisher` were changed to `send_urgent`. Each row is 300 single takes on `drills/plants/small.toml`, simulated, with three seeds.

| Takes failed; p99, ms | By the stream | Urgent |
|---|---|---|
| calm | 0; 33, 33, 36 | 0; 33, 33, 36 |
| 2% loss on every long link | 1, 2, 1; 37, 43, 36 | 0; 33, 33, 35 |
| the nodes' direct way cut seven times | 10, 9, 10 | 0; 33, 33, 36 |

All 308 found drills pass with it. It is not yet made, since what the copies cost real routers at Larkspur's rate has not been measured, and a hint's late copy could follow its revocation.

## What is left

- A long message holds up those behind it: a megabyte takes over 3 s on a line of 20 Mbit/s, and a lease lasts 0.6.
- A host that dials in has no certificate, so the routers between it and a replica could read or forge its messages.
- HTTP has one way only.
