# A salvo's phases, in the product

[Where the time goes](where-the-time-goes.md) needed probes in a throwaway build. An operator had no way to learn which machine a slow salvo had waited for.

| Option | Against |
|---|---|
| Store the times in the log | A write for every salvo, of what nothing is decided by. |
| Ask the nodes at the look-up | The node that matters most is the one that does not answer. |
| Extend the arrivals that margins are measured by | They exist only for salvos with a forecast, and time only backfill. |
| **Nodes add them to their reports, and each replica keeps the latest** | A replica that restarts has none. |

A row is about 40 bytes, and goes in a report that is sent anyway. A node watches one flow of each salvo at a time. A replica keeps 100,000 rows, and match day makes a few hundred a second. Those costs are counted, and were not measured.

A node that has said nothing is named only after a second, since reports are 200 ms apart and it may well have been the first. The look-up has the times only if asked, so that two replicas still give one answer.

`bench/across.py` looks up every big salvo and 500 single takes, and reads each machine's CPU counters every 20 ms. Its times count from when a replica had the request, since the plant's time is not the operators'. [It has run on 44 machines](where-the-time-goes-2.md#phases).

One wrong turn: fmt 9 prints the `long double` -1.0 as `-1.` with `{:.1f}`, which is not JSON. A real run found that, and no simulation had.

## The misses of 0.9.0

[More takes missed](figures-0.9.md) than in a124d363, on one machine. Reading the differences on a take's path found no certain cause. Two things are worth timing:

- A node's note of aired takes keeps a mark for every destination that has ever cut, so the file grows for as long as new ones do. A sync of a file that has grown commits the file system's journal, which the replicas' syncs share.
- It is written by a thread of ordinary priority, which frees what the media thread allocated, and so can hold the allocator's lock while it waits for a CPU.
