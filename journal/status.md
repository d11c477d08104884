# Status that cannot look fresher than it is

**Problem.** `live` promises output within the last 3 s, from any replica, while reports may be delayed, repeated or cut one way and
clocks may step. It must cost the 450,000 frames a second almost nothing, and 50 clients listing 9,000 destinations must not delay a take.
In nmos-cpp, four busy query clients put updates 5 s behind.

**Dating a report.**

| Option | Outcome |
|---|---|
| when it arrives | Built as the switch `trust-arrival-time`. In `cut-off`, reports replayed 4 s late kept a frozen node `live`. |
| the node's plant time | Not built: it trusts the clock whose failure status must show. |
| a ticket from the replica, echoed by the next report | Chosen. It needs one clock, and proves contact both ways. |

A ticket makes evidence look up to one report period older than it is. With a report every 200 ms that is 400 ms at worst, well inside the 1 s for
rejecting routes and the 2 s for `stale`. Leases are the same exchange seen from the node, so they need no messages of their own. Ages are
kept on a clock that ignores backward steps.

**A quorum for each read.** A replica cut off with its room still hears those nodes playing. With the read's confirmation taken out
(`unconfirmed-status`), `cut-off` saw it say `live` 100 ms after the cut. Confirmation costs a round trip at the leader, and reads share them.

**Silence is evidence only if someone was listening.** A replica that has just started, stalled or rejoined has old tickets for everyone. If it
then leads, it would reject every route for lack of contact. So it leaves such a request undecided until it has listened for a second.

**Reports by exception.** A frame stores its number, mark and alignment in one small record: 7 ns with the choice of route, on a shared
machine. Each report compares those with what was last said, and sends each replica what changed since the report that it acknowledged. A lost
report needs no repair, and a restarted replica acknowledges nothing and so gets everything. An extra report after each cut would shorten `pending`
from 200 ms, but would about double the reports at 600 changes a second; it was not tried.

**Reads.** Timelines and observations are immutable, in pages of 32 pointers. A snapshot copies the page tables, about 560 pointers for Larkspur,
and the next write to a page copies that page. The wanted routes and every status are worked out by the reader's thread. The same pages give the log its snapshots.

**Why 2 s.** A frame is reported as playing only if it is under 500 ms old, since a node can go on reporting while its playout is stuck. With
2 s for the report, that leaves 500 ms of the promise for the reply to reach its client.
