# `fabric history` dated a resumed take by a frame that never played

Found by a model that ran a match by the manual, and had written none of the commands.

**How it showed.** A cue fell while its destination's host was off. `history` and `lookup` said that it had played from the cue's frame. It first played 176 frames later.

**Cause.** They printed the frame that was named for the route, and not the one that the node gave for its levels.

**Fix.** They print the levels' frame if there is one.

**Test.** `cli.AsRun`.
