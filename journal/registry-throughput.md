# A registry that takes more changes

## The problem

One registry of ten Larkspurs should take 30,000 changes a second. [The last attempt](surge.md) left it under 6,000, and past its limit it collapsed.

`surge_bench --changes 30000` keeps five big salvos a second, so nearly all the rest is small: 6,500 requests a second of four routes each, into three rooms.
With the default fivefold surge, one second has about 26,000 requests and 110,000 changes.

**The roofline.** The leader's main thread has 33 us for a change at a flat 30,000, and 9 us in that surge. A change moves three flows in two planes over about seven hops.
Its old and new trees are each visited twice, a fifth of a second apart, and so from memory: about 50 cache lines. Timelines, names and records add 30. One after another those
are about 10 us, and overlapped about 2. Three small messages to nodes are 3 us more. So one thread could reach a flat 60,000, but the surge needs the planning split over threads.

**How these figures were taken.** No quiet 32-core machine was free. The whole rig does not fit on 8 cores: the 1,080 stand-ins take half of them. So the figures below are from a shared 32-core
virtual machine with a load of 30 to 75, with the rig at real-time priority: one 4 s run each, `--surge 1`, with a profiler attached. They show where time goes and which way a change went. They are not a benchmark.

## The rig was wrong first

- Its stand-ins gave their frames no due time. Every frame counted as lost, so every report listed every destination.
- Traffic began once each node had heard from one replica. The other handshakes, 3,240 in one process, then spun on OpenSSL's locks for seconds.

Both are mended, so its figures cannot be set beside the older ones as they stand. `--watchers` adds status clients.

## What changed

Shares are of the leader's main thread at 12,000 changes a second, before and after. The hints' share after is from a run at 25,000.

| Change | Share before | After |
|---|---|---|
| Timelines and records are edited in place unless a reader holds them, and the set of busy destinations is a bitset | 10% in applying | 4 to 5% |
| A request's digest, which reads every name, is made on the web server's thread | 3 to 4% | 0 |
| The mender looks only at nodes that report misses or strays | 4.5%, with misses | 2%, with as many |
| A report no longer walks all of its node's flows, for loans and for the chronicle | 2.6% | under 1% |
| The leader does not check a small salvo once for hints and again for the plan. A follower reserves nothing for one while every link has room | 7% | 3% |
| A tree's branch is 12 bytes, not 20, and trees are fetched eight routes ahead | 23% in the walks | 23%, of a shorter whole, though a check now walks to the source |
| A check finds the way to the source once, not twice | 10% | 0 |
| A reservation turns from planned to playing in one walk | not measured alone | |
| Takes are settled 256 destinations at a time | not measured alone; one entry used to hold up to 20,000 | |

All but the last three together took the leader from 3.8 to 2.7 CPU seconds in those 4 s, and misses from 24% to 3%.

A list of one node's destinations used to work out the status of all 90,000. With 50 such clients at 20,000 changes a second, a replica's query threads went from 1.9 CPU seconds in 4 s to 0.3 to 0.5.
Those two runs refused 9% and 8% of requests, and missed 0.2% and 1.6% of takes.

### Requests wait before they are named a frame

This mattered more than any saving. The leader planned every waiting request and only then polled its log, so the first entries were late before they left. They missed, and misses are more work.
Now it plans 64 routes and lets the log run. The wait comes before the frame is named, where it costs time and no miss.

| Offered 30,000 a second | Requests accepted | Of the takes offered, missed |
|---|---|---|
| the queue (at 12,000, just before it: 3% missed) | 71% | 1.1% |
| then frames named from measurements, with head starts for small salvos | 52% | 0.9% |
| then those head starts shed in a rush | 78% | 1.5% |

A head start goes to each router on a route's way, so unlike pushes they do not gather into a few writes. They were 9% of the main thread, and added half to the writers' time.

### The whole rig on one quiet 8-core machine

That is a third of the cores that three replicas should have, with the stand-ins on top. One run each of `--seconds 5 --surge 1`; the host withheld 0.4 to 0.9 s in each. Release 8404864 ran its own rig, handshakes and all.

| Changes a second | Build | Requests refused | Misses, of the takes | Big salvos' first frame, p50 and worst, ms | Leader's main thread, CPU s |
|---|---|---|---|---|---|
| 3,000 | 8404864 | 17% | 182% | 148, 1,065 | 5.1 |
| 3,000 | 8be9f29 | 0 | 0.8% | 125, 163 | 2.0 |
| 6,000 | 8404864 | 9% | 31% | 62, 477 | 2.7 |
| 6,000 | 8be9f29 | 0 | 7.0% | 187, 291 | 3.2 |

It no longer collapses, but at 6,000 it names later frames and uses more CPU than before. That load is just short of a rush, so every small cold take gets its head starts, which 8404864 did not send. A lower threshold was not tried.

## What lost

**A hash table of flows at each hop** (`experiments/trees-by-place/change.patch`, for commit ace2c64, with the other changes of that moment). The guess was that the binary search was the cost, and one probe would beat it.
The walks rose from 23% to 37%. Most routes here are the only one of their flow for four or five hops, and each hop became a miss on a page of its own, where a flow's sorted branches had shared one.

## Thought about, and not built

- **Followers that keep no accounts.** It spares the two replicas that are not the limit, and a new leader would first have to count 90,000 destinations.
- **Only two replicas push.** A replica vouches for a whole entry, so the choice would have to be made for each entry, and a node that hears of a later one first asks for everything again.
- **A timer to gather pushes.** The control thread already sends all that has gathered for a node in one write, and the busier it is the more that is. A timer would add its delay when calm.

## What is left

Admission is still over a third of the leader's thread, and the allocator an eighth. The control thread is nearly as busy as the main one, a quarter of it in waking the stand-ins.
The surge needs admission on threads of its own, divided by flow. The catalog is still one entry of at most 8 MiB, and nothing larger than ten Larkspurs was run.
