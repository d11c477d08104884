# Big pictures on every core

**Problem.** A router stopped at 8 flows of 1080p50 10-bit, a source node at about 4 and an output node at 6, each with its one thread full. The goals are
64 through a router on 8 cores, and 24 out of and 32 into a node on 4.

Unless it says otherwise, every figure is from an 8-core AMD EPYC (Zen 5) virtual machine with nothing else on it and no time withheld, over loopback, in runs of 2 to 8 s.

## The roofline

A flow is 259 MB/s, in about 180,000 datagrams and 4,000 batches a second.

| Process | Passes over each byte | Calls a second, for a flow | Floor, in cores a flow |
|---|---|---|---|
| router | the kernel copies it into the backlog; zeroes a page, and copies it out | 8,000 | 0.06 to 0.07 (`bare_router`: 58 and 65 flows on 4 threads) |
| source | it is drawn into cold memory, packed behind labels, and zeroed and copied by the kernel | 4,000 | 0.023 at 11 GB/s, 0.032 at 8 GB/s, and half a router: about 0.09 |
| output | the kernel copies it in; it goes into the feed, and then into the ring | 4,000 | half a router, 0.014 at 19 GB/s, 0.032 at 8 GB/s: about 0.08 |

Three more numbers shaped the design. A socket of 8 MiB holds half a millisecond of 64 flows, so there must be many sockets. At 64 flows the logic sees 11 million
labels a second, so it may spend 30 ns on each if it is to fill a third of one thread. And to sleep for 25 us takes 57, and costs 27 of CPU, so no thread may be woken for one batch.

## Designs

| Design | For | Against | Tried |
|---|---|---|---|
| one machine; at each wake-up all threads receive, one decides, and all send | no lock, and nothing outlives a call | the deciding thread reads every label from another core's cache while the rest wait: by our sum a router needs 8.8 cores for 64 | for nodes' drawing and sending only |
| receiving threads, a queue, the machine, a queue, sending threads | nobody waits | every byte crosses cores twice | no |
| **one machine behind a lock; a thread receives, takes its turn, and then sends or copies the same bytes** | bytes and labels stay in one cache. Cuts, joins and faults are the same code as in the simulator | a thread that stalls on the stage stops the rest | **kept** |
| a whole forwarder for each shard | no lock at all | a link's capacity, its hellos and a destination's levels are each split over shards | as separate routers, which is its best case |

`experiments/router-per-shard/run` compares the last two, in turn. With 32 flows on 4 cores, all runs were clean:

| | Cores used | Latest packet, ms |
|---|---|---|
| one router | 2.7, 3.5, 3.4 | 4, 10, 5 |
| four routers, 8 flows each | 3.8, 3.8, 3.6 | 23, 20, 5 |

In an earlier pair both took 3.4. So the lock costs nothing that shows: spinning for it is 3% of a router's samples and 8% of an output node's, at 12 flows. The one
router also has fewer threads awake, since any of them takes any socket. We did not build forwarders sharded within one process, as they cannot beat separate routers by much.

## How it works

- A sender marks a big flow's labels with one bit, and gives it batches of its own. A nine-line kernel filter then deals batches to 61 sockets by stream. It has no state, so a salvo
  needs no filter to be changed. We had first meant to place each flow as it appeared, and that would have sent every new flow's backfill through the one old socket.
- Sockets are not tied to threads. One thread waits, and calls another only when a second socket is ready. It naps for 150 us first.
- The machine hands off jobs, which decide nothing: pack and send these runs, or make these copies. The simulator runs each where it is handed off.
- A node's own turn waits for the copies in flight, so a feed is never read or freed under one. A router's does not wait, since its jobs only read.
- Playout draws eight pictures at a time into slots that are not yet published, on all threads. It then decides on each frame as before, so a cut is no less atomic.
- A feed is written with stores that pass the cache: 19 against 11 GB/s in a test by itself. For the ring they were slower, 6.6 against 8.1, and are not used.

## Results

| `bench/wide.py` | Result |
|---|---|
| `hd-router`, 4 cores | 32 clean in all 10 runs, on 2.7 to 3.7 cores, but for those with divided slots (below). 40 were late in both runs (0.03% and 68% of packets). The load had only the other 4 cores |
| `hd-node`, 4 cores, under the judge | 24 clean out of a node on 2.7 to 2.8 cores, and into one on 2.4 to 2.8, in three runs each. With 32 the judged plant does not fit on 8 cores. Unjudged, 28 went into one with no frame marked on 3.3, and 32 had 6% marked |
| `uhd`, `hd-long-offset` | two of 2160p50 clean on 2.6 and 3.0 cores in all; four of 1080p50 with 400 ms offsets clean on 1.6 and 1.8 |
| `hd-salvo`: eight monitors to eight cold sources | 64 to 110 ms, median about 74, in 48 salvos, all clean |

Start carried 8 through a router on this machine, and 10 lost 18% of their frames.

A salvo's first run had one failed take in eight and 2.4% of frames bad. Only 32 MiB was made ready for a salvo, and this one needs 200. With up to 512 MiB for big pictures, six runs were clean.
It is still slow for a plant with no delay, since **it gets almost no backfill**: admission prices a picture's backfill at 0.25 cores a flow on one thread, so the frame named is nearly the first that is
captured after the join. A quarter of that price would gain about 17 ms by our sum. We left it, because on the slower host below it would be wrong, and a missed take is worse. The price should be measured.

**64 on 8 cores has not been shown.** The only large host that we had was a 32-core Zen 3, and there nothing came close. In three runs, with up to 4 s withheld in each 2:

| Flows, cores, routers | Share that got through, late or not | So about |
|---|---|---|
| 32, 4, one | 68 to 71% | 22 flows |
| 48, 8, one | 63 to 67% | 31 |
| 64, 8, one | 45 to 46% | 29 |
| 64, 8, eight | 49 to 54% | 32 |

Eight separate routers did hardly better than one, so it is not the lock. We think that it is memory: sender, router and sink make seven passes over each byte between cores that share no cache, and
a judged plant on that host also stopped near 55 GB/s by the same count (16 flows out of one node were clean in two runs of three, on 3.4 cores). That is a guess, since we had no profile and no bare loop
there. `hd-router` now prints the bare loop's figure for that reason. These runs were overloaded from the start, so they do not say what would have been clean.

## What went wrong

- **Black was dearer than a picture.** With 22 flows on 8 cores an output node lost its first frames, drew 22 black pictures on its one thread with the stage held, so received nothing, and never
  played. The profile had 89% of that thread in `memmove`. We had suspected a storm of repairs. Black is now drawn by all threads, from a piece that stays in the cache, and not at all once every slot has it.
  The same plant then recovers by itself. Plants of 24 flows on the Zen 3 host never went live, before this was mended.
- **Slots counted big pictures**, which do not wait for them, and so divided themselves in 16. Sources then sent each flow every 0.6 ms, in short turns. With that, 32 flows were clean in only two runs of five,
  and 24 out of a node lost 1.7% in its one run. Slots now count only what waits for them. The latest packet then came after 10 to 34 ms, against 3 to 10 earlier in the day, so the host was probably busier too.
- **A plant lost packets for a second as it started.** We blamed first touches of memory, which did stall the sources. The larger part was that a router opened its 122 sockets and its
  threads on hearing the first big batch, with only the old socket to hold the rest: 1,750 to 2,060 overflows with six flows. The first take of a big picture through a router would have
  met the same. Both are now done before the process runs, and three launches had no overflow and skipped nothing.
- The kind byte was to carry the mark, but cues took its top bit.

## Left

- Copies in nodes, plain RTP inputs and a salvo's backfill were [taken up later](big-passes.md).
- On a real interface, GRO may join the end of one stream's batch to the start of another's, which then arrives by the wrong socket and may be overtaken. That costs at most a needless repair. It was not tested.
  All trunk traffic between two processes also has one pair of ports, so an interface gives it one receive queue.
