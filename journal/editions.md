# Changing a running plant

Every id was a position in the plant file: in trunk labels, log entries, ports, rings and clock stamps. One camera inserted at the top
renumbered all that followed, so any edit meant a restart. The options were weighed by argument, and only the chosen ones were built.
[A later page](large-editions.md) takes the building out of the log's `apply`, and the whole catalog out of the entry.

## Ids

| Option | Why not |
|---|---|
| spare rows declared in advance | no help with a link or router, and the file must foresee every format |
| restart processes one at a time, under two planes | a node's outputs stop, and it has no second plane |
| renumber everything on a named frame | every label, join, backlog and timeline must turn over at once, even on a node that is cut off |
| **keep ids; tables only grow; removed rows stay blank** | chosen. Processes at different editions still agree on all that both know, so there is no instant to meet |

Reusing a removed id was rejected: a process that skips an edition would take the new thing for the old. The price is that limits count
removed rows until a restart, of which 64 links a process is the one that could be met.

Three things hid a dependence on the tables' sizes. Blue labels began at the count of flows, so later flows are labelled in pairs after the first
edition's, which costs a node one predictable comparison a packet. Ports were dealt in blocks, so later sets follow the last block. Clock errors
and link asymmetries were drawn by position, so a router inserted above a node "changed" its clock; they are now drawn by id.

## What travels

| Option | Why not |
|---|---|
| the whole plant, serialised | about 1 MB for Larkspur, to each of 111 processes, and a second description of every field to keep in step |
| every file so far, folded in turn | a start grows slower with each edit. Folding from the running plant fails because nodes discard most of it |
| **the file's text, and runs of ids** | chosen: its size does not grow with the edits, but for 8 bytes each, and the loader stays the only reader |

The record is a field of the catalog, so snapshots, forced recovery and the stored format needed no change. It is committed as an intent, like a
drain, for the same reasons: an id, a safe resend, and a record of who asked.

## Threads

Web threads read the plant without a lock, so an edition is immutable and counted. A router or node builds it on a thread of low priority, and
its own thread only grows tables. A replica builds it inside the log's `apply`, since the next entry may use it; it also keeps one copy that
changes in place, which spared the registry's many references at the cost of one more plant in memory on three processes. Web handlers are
built again for each edition, and a read that the next one overtakes is begun again.

## Links come and go by flooding

The first idea was to change paths when a process takes up the edition. But processes do that tens of milliseconds apart, and two routers with
different maps can join each other in a loop meanwhile. So an edition changes no path. A removed link is flooded as down by its ends, and
goes on carrying for a second. An added link must start down everywhere, though silence means up: its bit in a link state is inverted.

## Rings

Growing a node's ring would move its heads, under readers that have it mapped. Reserving room would cost plants that never change. So an added
destination has a file of its own, in the same format, and a removed one leaves its place empty, even through a restart.

## Races

What is in use is judged again when the entry is applied, in the log's order. A take planned *behind* that entry could still name what it
removes, so the leader holds requests for that one commit. A test sweeps a take across a removal, and never do both succeed.

At first a take that slipped in *ahead* of the entry was not checked for its path, so it could cut and then be left marked. Failing such a take
afterwards is too late, since it cuts within a frame or two. Refusing any change that a take has overtaken would refuse them all on a busy
plant. So the leader holds requests, lets its proposals be applied, and judges the change again off its thread. The sweep for this found a second
gap: for the second that an added link is held down, takes were admitted on the old path alone, and moved to a slow link afterwards.
They are now timed on both. The second judgement took 115 ms of CPU on a simulated Larkspur (one run, on a busy machine), so a change that
touches no link and adds no first route is spared it.

Takes no longer wait for it. The judgement keeps its copy of the plant, with the reservations, and the leader then holds requests only while it tries
the routes that moved meanwhile on that copy. Drains had the same race on both sides of their entry, and go the same way. They had a third gap, between
the entry and the router's flood, so admission has paths of its own, which follow the log.

## Found on the way

- A destination removed 20 ms after its last take left that take `unconfirmed` in the history for good. Removal now waits for the cut to be
  reported, and `--force` records such takes as cancelled.
- A follower answers before the leader has applied the entry, so a second change sent to the leader at once was read with the old names, and was
  told that there was no quorum. It is now told to ask again, which the command does.
- The replica's record began an added link as up, so a second change sent at once could have removed the only link that worked. It begins as down.

## What was measured

The machine was busy with other work throughout, so the times are CPU time, from one run each.

| | |
|---|---|
| `replant`, simulated, seeds 1 to 60 | all passed: every frame clean, no take failed, no salvo split |
| `replant`, real processes, 8 runs | 32,890 of 32,890 frames clean in each |
| Larkspur simulated for 8 s at 600 changes/s: two core routers, 18 links, 24 sources and 36 destinations added, then the routers removed | 3,604,500 of 3,604,500 frames clean, no take failed |
| that change: its record, and its log entry | 3.6 kB, 332 kB |
| on a router's or node's media thread | 0.16 to 0.25 ms, after 15 ms on another thread; these processes were not yet carrying flows |
| on a replica's thread, during which takes wait | 15 ms to build it, and 13 ms to take it up |

In three of the four real runs with the log on the shared disk, 1 to 6 takes were counted as failed. In the two that were traced, commits stalled
for up to 85 ms at the same instant in both plants, over a second after the change, so takes missed their frames and later ones overtook some.
With the log in memory none failed in four runs. One of those four failed the drill itself, which asked for a destination's status at the very
instant that it took another source to it; that take now comes half a second later.

160 more simulated runs killed, paused or cut off a random process, or cut every replica's power, within 1.1 s of each change. 152 passed. In all
of the other 8, `core-red2` went down, and the only complaints were frames lost within 250 ms of that, at destinations with only the red plane.
Such a route does lose frames with its router. The judge had missed the excuse, because its paths used every link of every edition, and so put these
flows on a router that was not yet, or no longer, there. Given the links of the moment, it passes all 8 with the same frames lost.
One is kept as `tests/drills/replant-loses-router.toml`.

## Larkspur on real processes

The two changes above, 4 s apart in 8 s of a match day, on 32 cores with other work paused. The last column is the same traffic with no change.

| | First run | Second run | No change |
|---|---|---|---|
| clean frames | 3,567,724 of 3,604,500 | all 3,604,500 | all 3,600,000 |
| marked, late or misaligned; broken promises | 0 | 0 | 0 |
| takes given a new frame, of 657 | 8, in 299 ms at worst | 7, in 88 ms at worst | 0 |
| the slowest 500-route salvo | 182 ms | 289 ms | 53 ms |
| cores | 15.9 | 13.9 | 11.4 |
| memory at the end (PSS) | 4.2 GiB | 4.2 GiB | 2.4 GiB |

The first run's other 36,776 frames were overwritten before the judge read them, so nothing is known of their contents. A small salvo of the
second took 349 ms. Takes were held up for far longer than the 28 ms measured on a replica's thread. The likely cause of both, which was not traced,
is that 111 processes build the edition at once on the few CPUs that they share with the replicas and the judge. The cores include the
added routers and sources.

Memory was followed through 12 changes of the demo with 2,400 more sources and 9,000 more destinations, each change adding to one node.
A router went from 8 MiB to 14 after one change and levelled at 20, and a replica from 30 to about 85. The node grew by 2.6 MiB each
time, since it keeps the edition that added each of its destinations. Much of the rest is probably free memory in the building thread's arena.
`malloc_trim` would return it, but it takes the media thread's arena lock from a thread of low priority, so it was not tried then. [It is done now](memory.md#after-a-change-to-the-plant).

## Where a change held takes up

The guess above was not the cause. A trace on Zen 5 showed each process building for 15 ms, and waiting up to 160 ms for a CPU, with no harm to media.
The leader held requests for 103 ms: 15 to store the entry, 40 while its followers took the plant up, and 44 while it did so itself. A follower
acknowledged only after it had applied, and now does so first. The requests that had waited were then planned by the time from before those 44 ms,
so they missed their frame. The hold now ends at the next poll, which is told the time afresh.

When added links come up, a replica still spends 12 ms on recounting its reservations, and an entry that is under way can be late by that.

After these changes, on one 32-core host at 600 route changes a second, two changes of Larkspur in 8 s marked no frame, and no take missed its own.

## Moving flows split salvos

The first simulation of that change on Larkspur broke P2: two salvos split, a second after it. The `replant` drill has a near venue and few salvos, and had never
shown it. A flow that moves loses the fetch that is under way, and both planes moved at once. On a cut-down Larkspur with 20 salvos a second:

| | Seeds with a split | With a marked frame |
|---|---|---|
| as it was | 11 of 36 | 1 |
| takes get a round trip to the source more, and removed links are left after 0.2 s, for those already named | 16 of 36 | 3 |
| and a removed link still takes joins meanwhile, which its blank row had refused | 1 of 36 | 0 |
| and a router repeats an unanswered request on the new path | 0 of 100 | 1 |
| **and blue follows 0.3 s after red** | 0 of 100 | 0 |

Draining one router split nothing in 12 seeds, since the other plane stays put. That alone would not do for changes, because frames are named by the faster plane, and some
routes have only one. `tests/drills/replant-moves-flows.toml` fails on release 0.2.0 with each of 8 seeds, and now passes with them.
A take that is named less than a round trip before a *drain* of its only plane can still miss; that was not tried.
