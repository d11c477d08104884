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

## Results

**The target is not met.** These are `surge_bench --cpus 8 --watchers 50` on a 32-core virtual machine, one run each, with at most 2 s withheld in a minute.

| Changes a second | Seconds | Takes failed | Small salvos: median, p99, ms | Big salvos: median, slowest, ms |
|---|---|---|---|---|
| 15,000 flat | 8 | 0.59% | 42, 81 | 89, 112 |
| 22,000 flat | 8 | 1.4%, none by refusal | 46, 101 | 72, 123 |
| 30,000 flat | 8 | 6.6%, most by refusal | 56, 255 | 116, 276 |
| 30,000 with the fivefold surge | 15 | 13%, and 4 s to recover | 54, 1,624 | 102, 1,167 |

The last round had 0.08% at 15,000, on another day, and the two builds were not run side by side on 32 cores. With the whole rig on 8 cores, which is too few,
15,000 failed 18% before and 9 to 11% after. At 6,000 it failed 0.14 to 3.2% before and 2.5 to 4.3% after, in three runs each.
There the median big salvo rose from 69 to 120 ms to about 177, and the control thread did a fifth more. The cause is not known: the timing of big salvos and the rig both changed meanwhile.

The model takes 30,000 with the surge, with no failure, a p99 of 70 ms for small salvos and 62 ms for the slowest big one. Its leader used 8 us a change over those 15 s.
The real one used 30, on slower cores. A profile of the real replicas shows what the model leaves out. Two fifths of the main thread's time was in the kernel, most of it waking
other threads, and two thirds of the control thread's. The cost is now for each message, and not for each change. With 1,080 nodes, 2 ms seldom gathers two salvos for the same one.

## Tried and dropped

In a flood, the main thread rested so as to take at most one turn a millisecond, and handed over its messages together. That saved about 15% of its time.
With the whole rig on 8 cores, failures at 30,000 fell from 30% to 13%, but at 2 ms they rose to 54%. The one run on 32 cores was disturbed and failed 16%, so no gain was shown.

## From one Larkspur to thirty

The cost is not flat. Every process still loads the whole plant, and link states still flood it.

| Larkspurs | 1 | 3 | 10 | 30 |
|---|---|---|---|---|
| An idle router's start, ms of CPU | 106 | 168 | 494 | 1,597 |
| Its resident private memory, MiB | 3 | 6 | 17 | 47 |
| The leader in the model at 6,000 changes a second, us a change | 13 | 19 | 20 and 43 | 43 |

The 43s came from one sitting, in which those two sizes also missed 4% of takes. At thirty Larkspurs and 18,000 changes a second, the model failed over 4%.

## What regional registries would give

With a registry for each Larkspur, 30,000 changes a second is 2,750 in small salvos for each. That was tried with the real replicas, one Larkspur, the fivefold surge,
all five big salvos a second (ten times a region's share), five watchers, and the whole rig on 8 Zen 5 cores. Each row is two runs of 15 s.

| `--changes` | Stands for, in all | Takes failed | Small salvos: p99, ms | Slowest big salvo, ms |
|---|---|---|---|---|
| 5,250 | 30,000 | 0.005%, 0.024% | 47, 45 | 62, 52 |
| 8,250 | 60,000 | 0.099%, 0.56% | 65, 102 | 70, 64 |

So regions would meet the target with room to spare, if takes stayed within them. That leaves out the hard part: a salvo across regions needs one frame and one verdict from several logs,
and the links between regions need one set of books.
