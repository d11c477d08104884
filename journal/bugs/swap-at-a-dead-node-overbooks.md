# Leaving a dead source overbooked a link, or was refused

Found by a model that tested the core and had written none of the code.

**How it showed.** A link had room for two pictures, and one's node was dead. One salvo moved that output to a backup and parked the dead source on
another. Once the node was back, every output on the link lost frames for good. And a salvo that moved two black outputs to backups was refused,
though 0.5.0 accepted it.

**Cause.** A route was credited with the flow that it replaced, but that was not booked. The next route found the flow still reserved, and so free to
take, or still counted, and so in its way. A flow that two outputs shared was never credited.

**Fix.** A take that needs the room of what it replaces takes that flow out of the accounts of the mended plant, for as long as the take is under way
or waiting. So do the salvo's other routes that replace the same flow. If one of those is then rejected, the salvo is checked again without it.

**What is left.** If such a take fails after another has been given the room that it freed, the link is overbooked once the node is back.

**Tests.** `registry.FullLinks.ADeadSourceThatOneOutputLeavesIsNotParkedOnAnother`, `OutputsThatShareADeadSourceLeaveItTogetherOrNotAtAll` and
`SeveralOutputsLeaveTheirOwnDeadSources`.
