# An as-run log that lasts

## The problem

Until 0.6.0 the as-run log was a view of the history, which holds 250,000 routes: seven minutes of Larkspur, and eight seconds at 30,000 changes a second.
An earlier `since` got a short answer that looked whole. It had takes and nothing else. Scripts on real processes showed a dead node leaving no
line, and an output that `apply` put back on air while its last line said `(none)`.

## What is stored, and where

| Option | For | Against |
|---|---|---|
| A longer history | No new part | It is in memory and in every snapshot. A day of Larkspur is 52 million takes. |
| Write a salvo out when the history drops it | One hook, and each take is final | A small plant would write nothing for months, so a recovery from an empty disk would lose it all. |
| Outages as entries of the registry's log | Every replica has the same lines | A storm of 9,000 marked outputs queues ahead of the takes that would mend it, and nothing is recorded without a quorum. |
| A row for each take | Plain SQL | About 165 bytes a take by estimate, or 8.5 GB a day. It was not built. |
| **Compressed blocks of 256 items, filed by second** | 44 bytes a take. A block is also what replicas send each other. | A question about one destination unpacks every block that has it. |

Each replica writes what it applies and what the nodes tell it. The state only lists the records that an entry touched, so the code that moves takes on
knows nothing of this. The machine's thread keeps a pointer to each ended record. Naming, packing and the disk are on a thread of low priority, and questions on another.

An item never changes. So an outage is two items, its start and its end. One item with an end would have to be rewritten in the past, where a
replica that was away would never look for it. The frame on which an output starts is reported by its node, and is not worked out from the marks before it.

## Knowing what is missing

Each replica stores the spans of time for which it was in service and has written everything, in the same transaction as the items. Whatever
else is a gap. It tells the others what it has, and they send the latest part of the rest, and say which of that is whole. A replayed log, a snapshot's history and another's page all
go through one writer, which drops what it has already. So no position in the log is kept, and recoveries and upgrades need no case of their own.

I first meant to keep two such records, of revisions for takes and of time for outages. The first would have had to infer holes from the history's stubs, and
could not see replicas that had all gone back to old disks. One record costs this: a stop of the only replica for over 2 s is a gap for good, though its takes are all there.

A take is filed under the time when it played, and a cut-off node may say so an hour later. So the ledger lists the salvos that are due and still open.
If one is gone from the history when the replica returns, it gives up its claim from that time on, and fetches it again.

Retention counts covered time. By the date, one start with a wrong year would have emptied the log. For the same reason the setting is stored.

## Costs

`build/as_run_bench FOLDER CHANGES SECONDS [DESTINATIONS]` writes Larkspur's mix of salvos, with random sources and ids. These are CPU times of one run each, with the file
in the page cache, on a host whose load was 60 or more. So they say nothing of waiting for a disk, and the effect on take times was not measured.

| | 600 a second, for 2 hours | 600, for a whole day | 30,000, for 40 s |
|---|---|---|---|
| destinations | 9,000 | 9,000 | 90,000 |
| writing, of one core | 0.4% | 0.4% | 23% |
| a day on disk | 2.3 GB | 2.3 GB | 112 GB |
| the last 200 lines | 5 ms | 4 ms | 161 ms |
| the last 100,000 lines | 210 ms | 129 ms | 347 ms |
| 200 lines from the first minute | 6 ms | 4 ms | 199 ms |
| the last 50 lines of one destination | 12 ms | 6 ms | 18 ms |
| all of one destination | 344 ms | 2.8 s | 19 ms |
| all of one that never switched | 0.3 ms | 1.5 ms | 0.2 ms |

The last row is why a table says which ten minutes have a name at all. Without it, `fabric as-run NAME` of a quiet output would read the whole month.

## What went wrong, and what is left

- Pages lost lines at first. The search stopped once it had passed the limit, and rounding up to a whole instant then hid that there were more. It now reads one second further.
- Removing a destination moved its takes to their salvos' times, so the next replay would have entered them twice. Its records now keep their times.
- Over HTTP the plain question still lists only takes, since programs written for 0.6.0 read every line as one. The command and the console ask for all.
- Replicas can differ in `unheard` lines, since each says what it heard. A node keeps its marked runs for only 5 s, so those of a longer cut are lost, inside an `unheard`.
  [Accounts](as-run-accounts.md) have since replaced that.

## Protection while frames are lost

With red down and blue losing 0.1% of its packets, `protection` rose from `none` to `single` while one frame in six was black. A plane is charged with a lost packet only
when that packet comes some other way, since the source may never have sent it. Alone, blue could not be charged. The node now uses what it knows for certain:
while an output lacks media that all its planes together did not bring, no plane would carry it alone.
At first that also said `none` for 4 s of a node that had lost frames to overload and then shed a plane, which the drill `overloaded-node` caught. Those losses are now forgotten as it sheds.
