# What is left of opposite changes (open)

Found on real processes by a model that tested the clocks' latest fixes, and had written none of them. The causes are from its reading.

| How it shows | Cause |
|---|---|
| One way grows while an end restarts, and the other way falls. That mutes, rightly. After a reroute that is alike both ways, sound plays 1 ms out as `proven`. | The restarted end is held only by the other's figure, which probably rises with the reroute. |
| One way grows, a clock steps by as much, and the other way falls. Sound plays 1 ms out. | It is taken for a queue that moved to the other way and ended. |
| One way grows while an end restarts, and the other way follows. A restart of the other end then mutes for good. The fixes caused this. | The shortest round trip that an end has known is not stored, so the other end's old figure looks like news. |
| A queue moves to the other way at one instant, and the two ways then even out. Sound stays muted. The fixes caused this too. | The move looks like a step on a lopsided link, which must no longer even it out. |

**Rejected, untried.** Counting the first round trip as known after a restart would end the mute. But the end would then also ignore a true warning of that size, and misalign.

**Left to try.** Each end should tell the other its whole account of both ways, and not one figure.

**Tests.** `Symmetry.KnownIssueAChangeWhileOne*`, `AStepBetween*`, `AQueue*` and `Restarts*`.
