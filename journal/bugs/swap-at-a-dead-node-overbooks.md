# Leaving a dead source overbooked a link, or was refused

Found by a model that tested the core and had written none of the code.

**How it showed.** A link had room for two pictures, and one's node was dead. One salvo moved that output to a backup and parked the dead source on
another. Once the node was back, every output on the link lost frames for good. And a salvo that moved two black outputs to backups was refused,
though 0.5.0 accepted it.

**Cause.** A route was credited with the flow that it replaced, but that was not booked. The next route found the flow still reserved, and so free to
take, or still counted, and so in its way. A flow that two outputs shared was never credited.

**Fix.** A take that needs the room of what it replaces takes that flow out of the accounts of the mended plant, for as long as the take is under way
or waiting. So do the salvo's other routes that replace the same flow. If one of those is then rejected, the salvo is checked again without it.

**What a second model found.** It tested that fix, and had written none of it. Another output could take the new source for free while the swap had
yet to cut, and a cancel of the swap then overbooked the link. Such a route must now fit with the swap called off, too. And a route was refused the room that an
earlier route of its salvo freed, if that one had not needed it. It now gets it.

**What is left.** If only some takes of such a salvo cut, or one is called off after another salvo was given the rest of the room that it freed, the link
can be overbooked once the node is back: `registry.FullLinks.KnownIssueARescueThatCutsInPartOverbooksNothing`. Refusing such a rescue would leave its outputs black.

**Tests.** `registry.FullLinks.NoTakeSharesTheRoomOfASwapThatMayYetBeCancelled`, `ARouteGetsTheRoomThatAnEarlierOneOfItsSalvoFrees`,
`registry.FullLinks.ADeadSourceThatOneOutputLeavesIsNotParkedOnAnother`, `OutputsThatShareADeadSourceLeaveItTogetherOrNotAtAll` and
`SeveralOutputsLeaveTheirOwnDeadSources`.

**A swap that was still being stored** lent its room all the same, as a later tester showed. Every take now waits for that one commit
(`registry.FullLinks.NorOfOneThatIsStillBeingStored`).
That tester's script still shows another way, which is open: between a swap's withdrawal and its node's confirmation, another output can share its new
flow, which then stays (`registry.FullLinks.KnownIssueNorOfOne*`). Letting the old flow go until that confirmation should mend it.
