# What is left of opposite changes (partly open)

Found on real processes by a model that tested the clocks' latest fixes, and had written none of them. The causes of the first two are from its reading.

| How it shows | Cause | State |
|---|---|---|
| One way grows while an end restarts, and the other way falls. That mutes, rightly. After a reroute that is alike both ways, sound plays 1 ms out as `proven`. | The restarted end is held only by the other's figure, which rises with the reroute. Any change that ends the other's warning will do. | open |
| One way grows, a clock steps by as much, and the other way falls. Sound plays 1 ms out. | It is taken for a queue that moved to the other way and ended. | open |
| One way grows while an end restarts, and the other way follows. A restart of the other end then muted for good. Earlier fixes caused this. | The first end never learnt that the link had evened out, and went on telling its old figure. To an end that has just started, that is a warning. | fixed |
| A queue moves to the other way at one instant, and the two ways then even out. Sound stays muted. Earlier fixes caused this too. | The move looks like a step on a lopsided link, which must not even it out. | no fix is possible |

**Fix of the third.** An end takes the other's figure if it sees that move from the one that they shared to the present round trip. Its own account must have only growths, and enough unexplained growth to even out the two ways.
A figure that it has not seen move may be an old one, which a queue has made again.

We drew 500 links, each with six changes of path, and a restart of one end across 45% of them. Of those 3,000 states, 450 were muted though symmetric, and 32 misaligned. With the fix it was 326 and 28, and none was worse than before.
The same trial found [one more cause](fall-in-a-restart-passes-for-a-drain.md) of misalignment.

**Rejected.** Storing the shortest round trip that an end has known, or counting the first as known after a restart, would end the mute too. But the end would then ignore a true warning of that size.

**Why the fourth stays.** With delays as there/back in ms, 1/0, 0/1, 1/1 ends symmetric. But 1/0, a step of 1 ms, 2/0 gives every message the same stamps, and ends 1 ms out.
`Symmetry.AStepOnALopsidedLink*` requires that to be muted. The tester's other case, 2/0, 1/1, 0/0, has the twin 2/0, a step, 1/-1. The code that played these also played their twins.

**Left to try.** Each end should tell the other its whole account of both ways, and not one figure.

**Tests.** `Symmetry.RestartsOfEachEnd*` and `AnEndThatMissedAQueue*`. `Symmetry.KnownIssueAChangeWhileOne*`, `AStepBetween*` and `AQueue*` are expected to fail.
