# Noting aired takes on a node's disk

[The journal](nodes-journal.md) has since taken this note in.

A node that starts must tell a take that it had cut from one that it missed, if a lock has since met that take, or the time has gone back. The log knows only what it heard before it went down.

| Option | Against |
|---|---|
| Guess by the time | That [aired takes through locks](bugs/dead-nodes-take-airs-through-a-lock.md). |
| Read the output ring | It is in memory, and names no take. |
| Sync a note before each cut | A cut would wait for a disk. |
| Keep the node's whole timelines | Far more to write. It would also outlast the loss of every replica's disk, but a plant could no longer be reset by emptying those. |
| **Note each cut just after it** | A power cut before the sync still loses it. |

The file holds eight bytes for each take, a digest of its salvo, frame and destination. Each is true by itself, so the file needs no checksum or rename, and an old copy does no harm.
It is written at once, which is enough if only the process dies. It is synced at once too, but at most five times a second: a busy node cuts on every frame, and may share a disk with a replica.
That limit was chosen, and not measured.

**Cost.** A process does not end while its sync is stalled. With a node's syncs held up for 25 s after a take, `fabric restart` took 7.7 s instead of about 3 s, and left the old process waiting for its disk.
