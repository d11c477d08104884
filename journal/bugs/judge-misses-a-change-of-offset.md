# The judge can miss a change of link offset

Found by the search, as `mislabelled` in seed 3100000011861. It is fixed.

**How it shows.** The leader stores a change of link offset and is killed before it answers. A second change to that output follows 0.3 s later, and the one poll between them fails. The judge then blames 121 frames, from the first change's first frame.

**Cause.** The judge learns of changes from answers, and a destination shows only its latest. So it never hears of the first. With `poll_ms = 50` it hears of both, and the drill passes.

**Fix.** A frame that moves unannounced must still be blamed. The second change says what offset it starts from, and the lost request says where the first was going. Together they give its first frame, and every frame is held to that.
They give nothing if the lost request asked for `auto`, or was an `apply`. The search draws neither.

**Test.** `drills.unseen-change-of-offset` and `drills.seed-1799710000003335`.
