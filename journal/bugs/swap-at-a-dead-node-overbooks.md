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

**What later models found.** A swap lent its room while it was still being stored, and again between its withdrawal and its node's confirmation.
The check for sharing walked every waiting swap for every route, so a second rescue of 500 outputs cost the leader its lead. A cache hid that only while
the routes were alike: with 60 different sources each took 729 changes to the accounts, and the salvo was refused though it fitted.
Writing tests for these showed three more ways to overbook: a new leader knew of no swap, nothing was checked once the dead node was back, and
another salvo could be given the room that a swap had yet to free.

**The cause of them all** was that the leader remembered what it had let go of, and so counted a swap as done.

**The second fix.** The accounts let go only during one salvo's check, and otherwise count both the old flows and the new. So a waiting swap shows as an
overbooked link, on every replica. A salvo that meets such a link reads the timelines, once, and assumes the worst of each earlier salvo: that holds room for
its old flows or its new ones, whichever is more, and nobody shares either for free. It waits for one commit if a swap is being stored.
Going on counting the old flow as gone until the node confirms would have mended only the cancel.

**Cost.** Until a swap is on record as cut, about 0.3 s, a take that needs what it frees is refused, as on any full link. Each salvo that crosses an overbooked
link walks the takes that are under way.

**What is left.** Outputs that share a dead source free its room only if all cut. If some cut and a cancel, lock or failure stops the rest, the link
is overbooked once the node is back: `registry.FullLinks.ARescueThatCutsInPartHasAnAlarmIfItOverbooksALink`. Admission cannot mend that. The routes that cut
stand, and those that were stopped keep their source, as promised, so the only choice is to refuse every such rescue and leave its outputs black. That was the
first bug on this page. Routers that hold back what a link has no capacity for [were tried](detour-is-overloaded.md). They mute what plays, and this test still failed.

**Tests.** `tests/registry/core/swaps_test.cpp`. `ARescueBehindAnotherCostsLittleForEachRoute` reads the counter `reservation_changes`. It fails on the code before,
and its case of one source fails there without the cache. Thirteen parts of these fixes were taken out in turn, and each time a test failed.
The random mix of swaps and cancels fails in 6 of 150 seeds without the worst case, and in none of 450 with it.
`registry.FullLinks.KnownIssueARescueThatCutsInPartOverbooksALink` asks for no overload, and is expected to fail.
