# The judge can miss a change of link offset

Found by the search, as `mislabelled` in seed 3100000011861. It is open.

**How it shows.** The leader stores a change of link offset and is killed before it answers. A second change to that output follows 0.3 s later, and the one poll between them fails. The judge then blames 121 frames, from the first change's first frame.

**Cause.** The judge learns of changes from answers, and a destination shows only its latest. So it never hears of the first. With `poll_ms = 50` it hears of both, and the drill passes.

**Why it is left.** A frame that moves unannounced must still be blamed. The judge needs a way to ask for every change, not an excuse.

**Test.** `drills.KnownIssue.unseen-change-of-offset`.
