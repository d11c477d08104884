# The first frames of an audio delay were `proven`

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** With the source's node held up across the named frame, or at 120 frames/s, one or two delayed frames were `proven`, 30 ms out.

**Cause.** Capture asked the input whether it was assumed once, before it read all the packets that were due.

**Fix.** It asks after each piece of sound.

**Test.** `sim.DelayedSound.IsNeverProvenThoughItsNodeCapturesItLate`.
