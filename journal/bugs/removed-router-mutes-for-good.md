# Removing a router muted its venue's two-clock audio for good

Found by [the independent check](../independent-check.md), in CI.

**How it showed.** `P4 recovers` broke. Every two-clock route with a clock in one venue was marked `clock_bound`, in every room, from 23 s until the run ended two minutes later.
A router had been added to that venue at 22.1 s, and removed at 22.5 s. Its file of round trips gave 7 ms for an uplink of 7 ms each way.

**Causes.** There were three.

1. A removed link runs for about a second more, while it empties. But its injected `delay` ended with the edition, at one end only. The new router was still measuring that link
   for the first time, so it offered its nodes a time that was 3.5 ms out, with a narrow bound.
2. A clock remembers that two parents disagreed until they agree, or one's link is removed. It forgot such disputes once, as the edition came. This one began later, and then had no witness left.
3. A parent keeps a lasting doubt for a clock that restarts, but did not keep who the witness was. On a node with one other parent, removing the witness then cleared nothing. This one was found by reading.

**Fix.** A closed link is party to no dispute, which is checked at every update and not at one event. A kept doubt names its witness's port, so Sync and Announce are two bytes longer.
A removed link keeps its injected delay and capacity.

| Of 1,000 drawn removals, on the branch where this was first fixed | Failed | Muted at the end |
|---|---|---|
| before | 303 | 285 |
| disputes end as the link closes | 96 | 0 |
| and doubts name their witness | 96 | 0 |
| and the link keeps its delay | 14 | 0 |

The last 14 lose no frame. They do not show `both` just after the removal.

**Guessed wrongly.** A source's step at 21.7 s looked like the cause, but the sound had come back from that for 0.4 s.
The search at first could not show the third cause: with one venue the clocks' root was in it, and no dispute there counts as lasting. It now draws a second venue.

**What else can outlive its cause.** Slips, silences, testimonies and objections each end by time or as their link closes. Two things are left as they are, since nothing says which parent was wrong.
A dispute with a dead router stands until it is back or removed. So may one with a router that has lost only its uplink: remove its links to the nodes too.

**Tests.** The drills `spare-removed-as-it-starts`, `lopsided-spare-is-removed` and `lopsided-spare-outlasts-a-restart`.
