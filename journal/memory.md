# Memory

## Problem

Larkspur's goal is 3 GiB, as the sum of each process's peak. It took 4.3 to 4.9 GiB. **It now takes 2.95 in 60 s**, or 1.8 with shared pages
counted once (PSS). The first round, on the media, reached 3.9 to 4.0 and a PSS of 2.4. These are MiB from `/proc/PID/smaps` during `match-day`, on an idle machine:

| | Before | After |
|---|---|---|
| media and its tables | 2,312 | 1,414 |
| program and libraries, counted 111 times | 1,535 | 1,518 (the program grew by 90 meanwhile) |
| heap, nearly all the plant's tables | 701 | 722 |
| output rings | 318 | 318 |

The media needed under half of what it took. We logged each large allocation and each gap between wake-ups. All the excess came in the
300 ms after the clocks locked, when processes stalled for 20 to 145 ms. A router then kept the burst for a whole backlog time, because it
counted age from arrival, and a node took a whole socket buffer before reading any of it.

## The media

| Change | Media, MiB | Kept |
|---|---|---|
| start | 2,088 to 2,312 | |
| sockets are read in parts of 128 KiB; outgrown tables are reused | 1,918 | yes |
| memory made ready for sources, feeds and indexes too | 2,028 | yes, since those faults were on the media thread |
| a router keeps no more packets than its streams' rates give in a backlog time, and forwards after each MiB | 1,642 | yes |
| 1 MiB less is touched ahead of use | 1,414 to 1,490 | yes |

We guessed that page faults caused the stalls, so that making more memory ready would end them. It did not: many stalls had no fault at
all. So the burst had to be bounded, whatever its cause. The bound is the most that a router has ever had joined, so streams that leave
do not evict those that stay. It is a fifth above what age alone keeps, and a join that finds a packet gone asks upstream.

Each node also spent 1.7 MiB loading OpenSSL's providers for one digest, and now uses the older calls.

Run alternately, without and with the changes, the sum was 4,719 and 4,727 MiB against 4,031 and 4,040. Cores were 11.1 and 11.2 against
10.8 and 11.3. Launch took 0.2 to 0.4 s longer.

## The plant's rows

Every router and node held a whole row for each flow and destination, and a node kept each edition that had added to it. Commit a0dfe30 keeps
rows that are alike once (`Rows`), lets parts copy the row that they need, and gives generated data 64 bytes a frame in a feed, not 1,400. One run took 3,695 MiB.

A flow's row named its source, so no two were alike on a node that may play any of them. Sources now have a table of their own. The field was
removed, and not left to be wrong in shared rows, so that the compiler found every use. These are single idle processes, in MiB of private memory:

| | 0.2.0 | With `Rows` | Now | Peak while loading: 0.2.0, now |
|---|---|---|---|---|
| Larkspur's router, source node, room node | 8.1, 7.8, 8.0 | | 4.9, 4.6, 4.8 | |
| the same in ten Larkspurs | 55, 52, 52 | 27, 23, 39 | 27, 23, 24 | 128 to 149, 93 to 95 |

## The rest

Runs of `match-day` of 6 to 60 s, one each, in MiB. Each kept row includes the kept ones above it.

| Change | Sum of peaks | PSS | Kept |
|---|---|---|---|
| start, 6 s | 3,621 | 2,008 | |
| the headroom ends on small pages; `--gc-sections`; seldom-run code kept apart | 3,416 | 1,940 | yes |
| each process unmaps its code after starting (`experiments/unmap-code`) | 2,858 | 1,940 | **no** |
| C++ libraries linked in; common libraries first; no client commands in a plant's process, 10 s | 3,072 | 1,910 | yes |
| flows share rows on every node; a section for each function, 60 s | 3,020 | 1,876 | yes |
| client commands linked last, 9 s | 2,956 | 1,831 | yes |

Unmapping met the goal by itself and freed nothing: the pages stay in the page cache, and a path that a take uses first would fault on the media thread.

Linking saves little real memory either. Of the 700 MiB in the next table, 490 are pages of code and symbol tables that the sum counts for each process, and
**only 210 show in PSS**. We kept it because a process never needs those pages, so nothing is faulted back. It costs a new build for a fix in one of those libraries,
and three small files that compile what Debian ships only as shared libraries. Header-only {fmt} would have spared one, but took a source file's compile from 0.9 to 3.2 s.

| Tried on one idle router | Resident code, MiB | Kept |
|---|---|---|
| Boost and Protobuf linked in | 0.4 less | yes |
| {fmt}, spdlog, toml++ and the C++ library too | 1.7 less again | yes |
| OpenSSL too | 0.6 less again | no: it must take the system's fixes |
| libraries that every process runs come first, since a template's code lies with its first user | 0.55 less, and 0.3 with the web servers' | yes |
| `-ffunction-sections`, with folding | 0.35 less | yes |
| leaving out the client commands' options | no less, but 0.25 of heap | yes |
| `-Os` for the command line | no less | no |
| `-z pack-relative-relocs` | the program did not start (mold 1.10) | no |

Run alternately for 9 s on two seeds, without and with all the kept rows of this section:

| | Without | With |
|---|---|---|
| sum of peaks, MiB | 3,663, 3,662 | 2,956, 2,967 |
| PSS, MiB | 2,048, 2,049 | 1,831, 1,843 |
| cores | 9.94, 9.84 | 9.71, 9.93 |
| slowest of 5 salvos, ms | 53.2, 52.8 | 52.1, 55.5 |
| single takes in the room, p99, ms | 33.2, 33.3 | 33.4, 33.2 |
| failed takes; frames not clean | 0; 0 | 0; 0 |
| launch, s | 1.6, 1.4 | 1.4, 1.4 |

An understudy costs 8 to 12 KiB of stack, and its host's cue board is 16 KiB: 3 MiB of the sum.

## After a change to the plant

Two changes took Larkspur's PSS from 2.4 to 4.2 GiB for good. Each process builds the whole plant on a side thread, whose arena kept the pages.
That thread now trims the heap, at real-time priority since it takes the media thread's arena lock. `malloc_trim` leaves the top of a thread's arena, so routers and nodes
also lower `M_TRIM_THRESHOLD`. Replicas do not, as each large reply would then fault its pages in.

After four changes in 14 s, which added two routers, PSS was 2,216 MiB against about 1,835, and 2,298 before replicas trimmed too. Every frame was clean, and 2 of 535 single
takes missed their frame (4 of 542 in the other run). So it **does not come all the way back**. Of the 380 MiB, the replicas have 110, and media 90, with the new routers'.
Each router and node has 1.5 MiB more, probably because its first edition must outlive it. In four changes of an idle plant, a router stayed at 8 MiB and two replicas at 39.
The replica that judged them went from 47 to 66. The sum of peaks was 4,161, since every process builds the edition at once.

## Not done

- The replicas grew by 30 MiB in all between 10 and 60 s, and the history takes about 400 s to fill. No run that long was made with these changes.
- A ring's slot has room for 1,400 bytes of data, and timecode needs 64: 90 MiB in all. A later edition may add a foreign source, and a ring cannot move.
- A receive chunk ends with up to 64 KiB unused of 512, and a backlog's index doubles. We estimate 40 and 30 MiB.
- Every process keeps each source's name, as any of them takes a fault that names one. That is half of the live heap in ten Larkspurs.
- Media memory was never given back. [runs.md](runs.md#memory) has the next round, which mended that.
- A salvo whose backfill is far larger than the memory touched ahead still faults on the media thread.
