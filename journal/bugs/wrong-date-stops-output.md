# A site that restarted at a wrong date wrote nothing after it rejoined

Found by a model that tested the media path and had written none of it.

**How it showed.** A room's oscillators were 40 s ahead. It restarted while cut off, and after it rejoined its output was dead for 40 s. A restart in that time sent
the ring's frame numbers backwards.

**Cause.** Alone, the room founded its own time and wrote blank frames by it. No frame is written twice, so playout then waited for the plant to reach them.

**Fix.** A grant gives the replica's time, and says whether that is within 1 s of the leader's. A node takes no routes until such a grant agrees with its own. Until then, if its time was founded while it was down,
its blank frames carry on from the ring's last number, unless the gap is under 2 s. A new ring waits 2 s, and then counts from 1. When it takes up another time, playout resumes from the ring.

**Cost.** Those blank frames have a `due_ns` in the past. The output can pause for up to 2 s as the clocks meet. A new ring has no frames until the registry is heard, or for 2 s.

**Tried.** Starting again at the plant's frame whenever the pause would be over 5 s mended the output, but the judge rightly refused the frame numbers going back. The first fix let a node take its routes at once, and the
registry is heard 0.6 s before the clocks meet, so a local source played by the wrong date. It also believed any replica with a quorum, and the room's own has the room's date.
A model that tested the second fix restarted the node again, once its blank frames had passed the date at which the room's time began, and they were believed. A frame with no routes now dates nothing.

**What is left.** If the registry itself has run by the wrong date, and then meets an older part, both have played by their own frames. Whichever time is kept, one part is then ahead of it, or the whole plant
takes the wrong date. That part's numbers go back once, since its only other course is to stay dead for as long as the date was wrong. A registry that restarts at an earlier date does the same at once, since no node can tell that from its own ring being wrong.

No fix can pass that test. Until the parts meet, the room gets exactly the messages and clock readings that it would if its date were right and
the rest were switched off. In that case it must play, and number its frames by its date. So it has written numbers 40 s ahead, and 6 s after the
parts meet they cannot both have grown and be near the true time. To let the later date always win would keep every number growing, but one host that
is a year ahead would then move the whole plant, and bring every scheduled take due.

**Tests.** `drills.site-starts-apart`, `plays-at-a-wrong-date`, `restarts-twice-at-a-wrong-date` and `replica-at-a-wrong-date`, and `WrongDate.ANewRingHasBlankFramesThatThePlantsCanFollow`.
`WrongDate.LimitOfTheRegistryItselfSendsNumbersBack` is expected to fail.
