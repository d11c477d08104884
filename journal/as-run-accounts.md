# Each node's account in the as-run log

## The problem

In 0.7.0 a replica wrote `unheard` and `heard` by what it had heard itself, and vouched for a time if it had been in service. So a replica that could not hear one node
lacked that node's lines for good. One that restarted forgot who was dead. A copied gap brought another replica's `unheard` without its `heard`. Patches pulled against
each other: a short power cut needed more such lines, and a replica's restart fewer.

## The decision

A replica records the fact: for each node, the stretches of time that its reports covered. A stretch has the process's run and the node's own times. It is written with the
items that came of those reports. Stretches of one run join if they are within 2 s, so accounts merge to the same in any order.

Each request for a page lists the asker's accounts. The answer has the stretches that it lacks, with that node's items. They come before any covered time does.

A question shows `unheard` only at the end of a merged stretch, and `heard` only at the start of one. The hole between must end in a restart, or hold over 2 s in which some replica was in
service. Otherwise nobody was listening, and the log says `missing`.

| Option | Against |
|---|---|
| Silences as entries of the registry's log | Nothing is recorded without a quorum, which is just when a power cut needs it. |
| Keep each hole's destinations and sources in the ledger | The ledger is written whole every second, and would hold 9,000 names for each restart of a replica. |
| Withdraw a wrong line with a later item | The withdrawal needs copying too, and to replicas that think they are whole. |
| **Store the items as before, and let the accounts say which are shown** | A replica that was away for over 2 s stores two items for each routed destination that are never shown. |

A replica's clock now decides only when it stores an `unheard` item. Two replicas can list different destinations for one silence, if one of them was restarted and has only the timelines.
So the end of a stretch has a digest of each list, and a list that is lacking is copied.

Items of 0.7.0 name no node, and are shown as they were.

## Removals

A node tells when it stopped an output, and on what. It tells that output's runs again too, with the name, levels and rate, which the replicas' edition no longer has.

A node that is dead or cut off says nothing. So the edition's entry also gives a `removed` item, and the accounts say whether that is shown. Each stretch has the node's latest
edition. The item is hidden once a process that ran before the change has reported under that edition.

| Option | Against |
|---|---|
| Only the entry's item | It has the time at which the change was proposed, and cannot know what was playing. |
| Each replica's clock and observation, as in 0.7.0 | Replicas differ, and one that was away is wrong. |
| Wait for the node, and else write the entry's item | A cut-off node gives its word later, and there are then two. |

## What went wrong

- A stretch first ran to the time at which the report was made. A node that wakes from a stall reports before it writes a frame, and if it then died, the stall was covered and had no line.
  It now runs only as far as the outputs have been written.
- A node dropped a run 5 s after most replicas had answered for it. If they all lost power before writing it, and stayed off, the `clear` was lost. It now drops nothing while they are silent.

`TroubledLog` found both, in 900 seeds. Before any of this work it failed on 28 of 30.

A real plant under load showed a third: a restarted node reported between getting its routes and writing a frame, and was `heard` just before `started`. It now says that the start is still to come.
Two tries to make the simulator hit that moment failed, so only the replica's half has a test.

## Costs and limits

- A stretch takes about 40 bytes of the ledger. A node keeps its latest 500, and those of over an hour. Before those 500, every stored item is shown unless a long stretch refutes it, so replicas may differ there.
- A replica that cannot hear a node copies its account about every 5 s. Meanwhile it shows `unheard` at the last word that it has.
- If a node and every replica stop together, `unheard` is up to a second early, and lists those of its destinations that are still routed when a replica returns.
- A stretch that has not ended holds the ids of its node's idle destinations, at up to 2 bytes each in a plant of 16,000.
