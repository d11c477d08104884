# A breakaway within a far site is muted on and off

Found by a model that put breakaways back on drawn plants with unstated links, in one seed of 41. Open.

**How it shows.** Picture and sound come from two nodes of a site that is 22 ms away. The take is accepted. Both clocks are within 2 us, yet the sound is marked `clock_unconfirmed` for many of its frames, with no fault.

**Cause.** Not traced, and no fix was tried.

**Test.** `drills.KnownIssue.breakaway-behind-unstated-links` is expected to fail.
