# What users call, on ten Larkspurs

**Problem.** With 24,000 sources and 90,000 destinations, several calls cost what the plant does and not what their answer does, and three were refused.

`bench/big_plant_calls.py` ran on 32 idle cores, three times on each commit in turn. Single takes went to the same replica throughout.

| | 0.6.0 | 210c8c1a | Slowest take's reply, then and now |
|---|---|---|---|
| `?name=` for one destination | 75 to 81 ms | 3 ms | 12 and 15 ms |
| IS-04's first query | 4.4 to 4.8 s, 533 MiB | 0.37 to 0.44 s, 110 MiB | 7 and 5 ms |
| an IS-04 filter by label | 32 to 42 ms | 17 ms | |
| a subscriber's first sync, 296 MB, with a period of 100 ms | 7.4 s | 1.2 to 1.3 s | 11 and 11 ms |
| 200 consoles: requests refused; median answer; the replica's cores | 1.5 to 3.3%; 181 to 293 ms; 2.0 | none; 10 to 20 ms; 0.6 | 21 and 9 ms |
| `save --current` | refused | 0.25 s | 100 and 103 ms |
| `salvo` of an `export` | refused | 1.8 to 2.4 s | now 1.1 to 1.7 s |
| `fire` of that saved salvo | | 0.55 to 0.71 s | now 0.4 to 0.5 s |

These consoles wait for each answer, as the page does. An earlier load had 72% refused.

## Consoles

Each page had 2.2 MB written for it three times a second. [Its ages count from its own request](console.md), which rules out both a cache and a stream.
So pages that ask together share one status, read after the last of them asked, and at most every 90 ms at this size. A digest of each row tells what changed, and a
page that names its last version gets only that. Another replica, or one that has restarted, does not know the version and sends everything.

The catalog and the whole state are one body for all pages, and count once against the bytes in transit. Long replies leave in pieces, in turn, since the thread that writes
them also reads takes. The profile then showed the list of locks at 10% of the replicas' time: each page asks every second, and it read every timeline. These changes were not timed apart.

## IS-04

Each of 324,000 resources was built as a tree, written, and parsed again for its filter's table: 14 us and 1.7 KB.

| Option | Why not, or why |
|---|---|
| Build each when it is first needed | The first filter needs them all. Not built. |
| Answer from the plant's rows, with no index | Paging, ancestry and subscriptions would each need a second form. Not built. |
| **A stencil for each node and format, with blanks for the few strings that differ** | A stencil is made from the real document, so there is one definition of it. A test compares text and filters with the whole. |

What is left is an id and three index entries for each resource, so the first query and a filter still grow with the plant.

The first sync looked like the cost of writing 296 MB. It was 74 grains of 4 MiB, 100 ms apart. To ignore the period would break IS-04, and a slow link cannot carry a
much larger grain in the 10 s that the server allows. So a grain doubles, up to 32 MiB, only while the client takes each before its period is over.

## Every route at once

The limits were simply too low. A save's verdict is reached as the log is applied, so raising its limit would have turned an old log's refused save into one that
replaces a saved salvo. Each entry now says which limits judge it.

**Not solved.** A salvo of 90,000 routes holds each replica's thread for about 0.25 s, with no hot spot, so the lead can move and other takes wait. With the whole plant on three
CPUs it moved several times, the nodes fell behind, and most such salvos were rejected. Making the command wait longer before it asks a second replica showed no gain
there, and was dropped. The cure is to check and apply a large salvo in steps, or to make no take of a route that already plays.
