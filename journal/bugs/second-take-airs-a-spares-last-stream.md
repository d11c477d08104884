# A second take of a spare could air its last stream

Found by reading for other cases of [a near activation's fault](scheduled-activation-airs-old-stream.md). A model that tested the clients then showed it on real processes: a second receiver aired up to 19 frames of the old stream.

**How it showed.** In the registry's rig, a spare was given a new stream. A take of it 200 ms later, to a destination with a link offset of 1 s, was given a frame that was captured before the change.

**Cause.** Only the activation that gave the spare its stream waited, and only for its own destination's link offset. A second activation, or an operator's take, did not.

**Fix.** The registry names no frame for an open spare until the destination's link offset, two frames and 60 ms after its input was set. If a salvo names a sooner one, that route is rejected. An activation cuts later instead.

**Cost.** Such a take waits, with its salvo, even if the spare had no stream before.

**Test.** `SpareStreams.ATakeCutsOnNothingThatWasCapturedBeforeItsNewStream`.
