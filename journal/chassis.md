# One process for a host

**It lost, and is in `experiments/chassis`.**

## The problem

A small router or node spends much of its time waking: the kernel's switch, and then cold code. An emulation had put the gain of one process for many at a fifth.

## The design

`fabric up --chassis` ran a host's routers and nodes as the cards of one process, each with its own `Loop`, clock, lease and ports. Each card had a lane: a thread that took its cards' turns in the order that they fell due, which is the order of their slots.
Neighbours shared a lane, and there was one for each 0.3 cores of the estimate. An idle lane took the turns of another that were over 1 ms late. Turns within 100 us shared a wake-up.

## Results

`bench/costs.py --seconds 6` on a 32-core EPYC virtual machine, each just after the same build with a process for each.

| Case | A process each: cores | One process | Its clean frames |
|---|---|---|---|
| Larkspur, with one store of media memory, and lanes of 0.3, 0.45 and 0.2 cores | 7.3, 6.3, 22.9 | 10.1, 10.3, 9.5 | 31%, 46%, 18% |
| Larkspur, with a store for each card and a heap that seldom changes its map | 7.2, 6.4, 7.4 | 8.1, 8.0, 7.7 | 100% |
| that, over sockets | 12.0 | 17.8 | 99.9999% |
| `many-nodes` | 26.9, 27.1 | no result in 38 s, twice; with one store, none in 75 s, three times | |
| a quarter of Larkspur on 8 crowded CPUs, with one store | 4.2 | 3.8, 3.6 | 93%, 98%, and every big salvo failed |

The host withheld 39 to 136 s in the first row's runs with one process, and 64 s in its run of 22.9 cores. The quarter's runs showed a gain that the whole did not keep.

## What went wrong

- **Shared locks.** The likely cause of the collapse is that a salvo's thousands of new feeds queued for `HugePages`' one mutex, which lends priority and so is handed from sleeper to sleeper. The heap's settings changed in the same step, so the two were not separated.
- **The rest was not profiled.** Lanes were not pinned, where processes are, and [pinning gains a fifth](cores.md). Over sockets, all threads share one table of files, and each change to a nested `epoll` set takes a lock of the whole kernel. Those are guesses.
- **`many-nodes` was not traced.** A card has about 32 open files, so its 360 cards should fit in the limit of 20,000.
- The lab read each thread's waits once for each card, until it learnt that they share a process. That took a core.

## What a crash costs

Every router and node of the host, on both planes, until `up --restart` has started them and their clocks have locked. With a process each, a router's crash costs no frame. A test saw the plant come back and switch; the time was not measured.
A card also cannot hand over, and a drill cannot stop one alone.

## If it is tried again

Pin the lanes, and profile at full size first. One process for each CPU, with one thread, would share the same wake-ups and no lock, and could keep the planes apart.
