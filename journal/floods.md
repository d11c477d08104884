# Floods of small salvos

## The problem

[The last round](registry-throughput.md) left one registry at 15,000 changes a second. At a flat 30,000 it failed 9.2%.
Every replica did admission, pushes and reports for every change, on one thread.

## How it was measured

The real benchmark needs 32 quiet cores, which were seldom free. So `surge_bench --model` runs the same plant and traffic on one thread in virtual time, where
only the replicas' main threads take time, as much as they really use. It has no disk, TLS or HTTP. It says what the main thread costs, and is not a result.

At a flat 30,000 on a Zen 5, the leader used 14 to 18 us a change. Admission was 55% of that, nearly all of it cache misses in the flows' trees. Page faults were 10 to 15%.

## What was kept

| Change | Why it helps |
|---|---|
| Changes to the trees are put off until somebody reads them (`Books`), and in a flood another thread makes them | The misses overlap, and leave the main thread. Every replica still has them, so a failover is no slower |
| In a flood, a small salvo is checked against the least room of any link and the slowest way from its source's node | It reads no tree. If it cannot be sure, the exact check decides |
| In a flood, pushes to each node gather for 2 ms | Fewer messages for the control thread and the nodes |
| Head starts and hints are shed in steps | A big salvo's head starts took 9 to 14 ms at this size, and cost more than they gained |
| A flood lasts 1 s longer than its traffic | A stall of the log looked like the end of one, just as the requests piled up |
| `prefetch` is always inlined | GCC had dropped most calls of the builtin |
| A thread keeps a large replica's heap ahead of its use | The main thread takes fewer page faults |
| Snapshots are spaced out, and old entries are freed a few at a time | At this rate one was always under way |

In the model, the leader then used 12 us a change, and a follower 8, down from 10 to 14.

## The rig was wrong again

One thread sent all the requests, on too few connections, so a surge queued in the client. Each room now has its own thread and 320 connections to its replica.
The client that reads the whole list ran in real time, and in one run every write to the disk took 60 ms for a second. That did not recur once it ran at ordinary priority.

