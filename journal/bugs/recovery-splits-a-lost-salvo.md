# After a forced recovery, a lock splits a lost salvo, and a take keeps an old frame

The author of [the design](../copying-timelines.md) noted both as limits. A model that had written none of it showed them, and two more of the first kind.

## An all-or-nothing salvo is stopped in part

**How it showed.** A scheduled salvo survived only at its nodes, and one of them was away. A lock on any of its destinations stopped that route, and the rest cut.
A lost cancel stopped it only at the nodes that still held the cancel, so one that had restarted cut alone. And a lost saved salvo was stopped by a lock on what it named.

**Cause.** Adoption stopped takes one by one. A lock took the blank routes of a lost salvo for routes that had aired.

**Fix.** When adoption stops a take before its frame, it stops the rest of an all-or-nothing salvo, and notes that on its record for the nodes that return later. A lock notes the same.
A saved salvo's take that only the node held yields, as it would have if the lock had met it.

**What went wrong.** The first fix passed its tests, and failed 13 of 700 seeds of a search that drew such salvos beside late locks. In six, a blank route was taken for
a third party's, which cannot be stopped in its last 2 s. The other seven needed the next fix.

**The node stays away until the frame.** Nobody knew that the salvo named the locked destination, so every route cut, and only that one was put back.

| Option | Cost | |
|---|---|---|
| A lock at an unadopted node stops every lost salvo that has a blank route | Stops salvos that never named it | not built |
| Every node holds the whole salvo, with its flows | About 10 bytes a route, to each node | not built |
| Every node holds the list of its destinations | 2 bytes a route on Larkspur, and only for a scheduled all-or-nothing salvo, so a live take pays nothing | chosen |

A lock puts a take that sets nothing in the lost one's place, and stops it by the usual rules. So the node finds an ordinary withdrawal on its return.
A lock that comes before any node has told of the salvo is judged by its own time, and not by that of the adoption.

A saved salvo's route is left off the list if it named what played when the salvo was accepted. If a later take there was lost too, nothing within reach shows that. The
salvo then goes ahead without that route, as it does [after an override](../yielding-to-locks.md). To stop it would be to stop every such salvo that should pass.

**Tests.** `LostWholeCue`, `UnheardWholeCue`, `LostSavedSalvo`, and the `Adopted` cases `ALostCancelOfAWholeCue...`, `ALostSavedSalvoYields...` and `ALockStopsALostWholeCue...`.

## A rescheduled take keeps its first frame

**How it showed.** A take missed its frame and cut half a second later. The entries that said so were lost, and a lookup then gave the frame that it had missed.

**Fix.** A node's timeline says which salvo last changed each level, and when, so the record takes its frame from there. If later takes have changed every level, nobody
knows the frame, and the reason says so. Either way the take stays `unconfirmed`.

**The search** had stopped drawing misses before the disks are lost, which hid this. It draws them again. One of its failures was no fault of the product: the judge had
not looked the salvo up between its last new frame and the loss of its record. The theme now does.

**Rescheduled, then cancelled.** Two of 30,000 fresh seeds lost both entries, and the record went back to an earlier frame. A node now keeps the last frames of its latest
1,024 rescheduled takes, however they ended. Keeping them on the timeline would outlast a node's restart, but every push would carry them. So if the node has restarted too,
the reason still says that the frame is in doubt. The drill is `seed-5100019862`.

**Two other seeds of that search were the lab's.**

- In 5100008065 a cue missed at 3.4 s, when there was no quorum to give it a new frame. A later cue cut to the same source at 6.3 s, before the recovery, and the record
  rightly says `replaced`. The judge's last fault ends as the empty replicas start, so it allows 2 s. The drill passes if the later cue comes at 5.2 s, or after the recovery.
  Seed 913000003450 is the same: a cue missed at 3.9 s, and a later one, which had missed too, replaced it 0.1 s after the recovery. It passes if that one comes 1 s sooner or 0.9 s later.
- In 5100016036 the operator's replica was killed 9 ms into an `apply`, and a red router 4 ms later. The change was made, but the operator is cabled to the red plane
  alone, and spent its other five attempts within 10 ms. The drill passes if the router is blue. Seeds 8820000246 and 8820006055 are the same, and pass if that router stays up.

**Tests.** `LostReschedule`, and those two seeds in `tests/drills/known`.

## A cancel undid a take that had cut seconds before

Found by the seeded search. The leader waited for an unadopted node's word, but took it for silent between its adoption and its first report of the new epoch.
It now waits for that report. The test is the drill `seed-7700097088`.
