# Three trade-offs, built both ways

Each losing design is in `experiments/tradeoffs/`, as one patch with a switch. All ran `match-day` for 16 s on seeds 1, 2 and 3, in
turn, on a shared 32-core virtual machine at load 60 to 95. That is 24 salvos of 500 for each, so the worst salvo stands in for a
p99. The host stalled during some runs, most of all on seed 3, so only large differences mean anything.

| Design | Cores | Salvo p50, ms | Worst salvo, ms | Single in the room p50, ms | Clean frames, % |
|---|---|---|---|---|---|
| **chosen** | 13.3, 13.0, 10.7 | 49, 53, 48 | 58, 59, 58 | 24, 23, 22 | 100, 98.5, 99.96 |
| wait until nodes are ready | 13.1, 13.2, 10.7 | 57, 56, 58 | 68, 70, 65 | 25, 25, 24 | 100, 98.7, 99.96 |
| no backfill | 12.6, 12.2, 11.0 | 97, 98, 93 | 108, 104, 106 | 71, 70, 71 | 100, 100, 99.87 |
| forward on arrival | 19.2, 19.0, 18.3 | 70, 51, 157 | failed, 63, 451 | 29, 23, 27 | 88.5, 99.9, 84.9 |
| forward by deadline | 14.3, 13.5, 13.8 | 50, 45, 66 | 61, 59, 220 | 23, 23, 26 | 99.7, 99.997, 89.0 |
| gather from the receive buffers | 13.5, 12.5, 12.1 | 51, 51, 54 | 60, 59, failed | 23, 23, 23 | 99.5, 99.8, 95.7 |
| gather, through io_uring | 14.8, 12.4, 12.2 | 51, 46, 52 | 59, 60, 123 | 24, 23, 23 | 99.7, 99.98, 99.8 |

## Naming the frame at once, or when the nodes are ready

Waiting puts the commit after the fetch, where naming at once overlaps the two. It cost 7 to 10 ms. We had hoped that it would miss
less, since it guesses no fetch time. It did not (14 single takes failed against 8), because misses come from stalls in the commit,
which both designs have. It also leaves a salvo waiting on its slowest node with no frame to show the operator.

## Backfill, or plain make-before-break

Without backfill the first whole frame is one whose capture begins after the join arrives, a frame and a link offset later. That is
47 ms more, even for a source already in the room, and saves at most 0.8 cores. Routers kept their backlog in this variant, for repairs.

## When to forward, and how

Forwarding on arrival splits batches at every hop, and cost half as much again for no gain in take time, since joins never wait for the
tick. Sending when the oldest packet has waited one tick needs a wake-up at each arrival to see the packets, so it only added cost.

Gathering saves our copy, but the kernel then walks hundreds of short pieces a batch, and the two came out level. io_uring saves the
entry to the kernel, which is a small part of a 64 KB send. Copying is the simplest, and works in the simulator unchanged.

The fourth trade-off, the embedded log against etcd, is in [log.md](log.md).
