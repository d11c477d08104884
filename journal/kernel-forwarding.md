# Big flows in the kernel

**The problem.** A router in user space copies each byte in, and out again for each neighbour. A bare loop of that carries 11 flows of 1080p50 on a core to one output, and 4 to four, and so did
the router. A bare tcx program carried 104 and 22 over veth, net of its ends' work. With each stamp rewritten it carried 31 and 8.5, and with a backlog 17 and 8.9. So both had to leave the path.

## Confirmation

| Option | |
|---|---|
| Gate each stamp in the kernel | A write copies all of the batch that lies before it. |
| Send one packet of each batch through the router | It would come out of order, and nodes would ask for it again. |
| Let no big flow confirm anything, anywhere | One mechanism, but it changes the timing of every plant, for a gain to few. |
| **Withhold what a kernel has forwarded, and send the newest stamp apart** | The table holds that stamp. The router gates it at its next wake-up, just as it would a run that had waited in its socket. |

The mark is the UDP port that a batch leaves from, since the headers are rewritten anyway. To call such a stamp void would have been wrong: a void stamp ends a link's objection.
With the mark left out, three drills of steps still passed, because testimony covered them. Only steps while the links are cut need the gate: 9 frames are then misaligned, and with the mark none.

## The backlog

Routers keep what they kept before, so a take or a repair has no further to go. One that keeps nothing sees none of the flow, and reads from the table how far it has got.
One that keeps a backlog gets a copy after the kernel has sent the batch on, and so pays for one copy at any fan-out. To keep nothing on a busy link would be five times cheaper,
but a salvo's backfill would then have to cross that link. To leave the copies unread in a socket, and peek at them only for a join, might give both. It was not built.

## The way out

A route look-up in the program would miss the host's IPsec and firewall. So a second program records how the router's own datagrams leave for each neighbour, and media follows those.
Where none is seen in the clear on an Ethernet interface, the kernel forwards nothing. That was run only on veth: no real card, IPsec or firewall was tried.

## What failed

GRO can join two streams' datagrams, so the first program read every label. Each read missed the cache, and 12 flows took most of a core. Senders now give each stream its own
time to live, which GRO does not join across, and the program reads the first and last labels.

## Figures

`bench/cabled.py` on a virtual machine with 32 AMD EPYC cores, three runs. The router has one CPU, which takes its interrupts too, and all of that CPU's busy time counts.
Over veth that includes putting each batch into its receiver's socket, so it is a harder measure than those above. In the first run the host withheld up to 20 CPU seconds from a case of 3 s.

| 1080p50 flows, to so many outputs | Flows a core | Clean runs | Without the privilege |
|---|---|---|---|
| 32 to one | 32, 36, 40 | 2; 0.013% late in the first | 5 fill the core, and lose 2% to 28% |
| 12 to four | 12, 14, 13 | 2; 1.5% lost in the first | 2 fill it, and lose 9% to 17% |
| 56 to one | | none: 63% to 93% lost | |
| 8 to one, with a backlog | 8, 8.4, 8 | 3 | 4 flows: 4 to 4.9 a core, none clean |
| 4 to four, with a backlog | 4.7, 6, 5.9 | 3 | |
| 2 to one, segmented in software | 2.6, 3.6, 3.3 | none: 3.4%, 0.07% and 0.001% lost | 1 flow: 1.8 to 2.1 a core, clean |
| 1 to four, likewise | 1, 1, 1.2 | none: 0.2% to 15% lost | |

A packet that is overtaken counts as lost here. In four more runs of two flows with segmentation, all the losses were such. In the two that were counted, at most 4 packets in a million went by the
router, so GRO does keep streams apart. Where they are overtaken was not traced. Nor was the collapse at 56, where the likely cause is that interrupts leave the router no time for its hellos.

| Single takes of 1080p50 through two routers, 37 a run | Median, ms | Slowest | Failed | Frames lost, of 2,400 |
|---|---|---|---|---|
| kernel | 43, 24, 26 | 71, 53, 54 | 3, 1, 1 | 0 |
| user space | 43, 28, 27 | 129, 57, 56 | 1, 2, 2 | 16 |
| kernel, with 0.1% loss to repair | 28, 26, 26 | 50, 51, 45 | 1, 1, 1 | 0 |
| user space, likewise | 26, 26, 28 | 73, 56, 55 | 1, 1, 1 | 1 |

In simulation the two paths gave the same take times on four seeds. So it was made the default wherever a router had the privilege.

**Later: it is off unless asked for.** It had run only on virtual cables. It collapsed at 56 flows, trebled the muting on a stalling host (773 of 46,000 frames, against 226), and a firewall
that was right for the release before blacked out its pictures. It should be the default again once it is better overall on real interfaces.
