# Sound with no picture lost half of a short buffer

Found by a model that tested foreign inputs on real processes, and had written none of them.

**How it showed.** With epoch timestamps, a buffer of 40 ms and 27 ms of jitter, a quarter of its frames were marked.

**Cause.** So that it could play beside a picture, such sound had been made to wait for the nearest whole number of frames. That took up to half a frame from its buffer.

**Fix.** It gives up at most a sixth of its buffer, and otherwise waits a frame more. At the default buffer and 25 frames/s, nothing changes.

**Cost.** With a short buffer it can lie a frame after a picture on a like path, so a breakaway of the two is muted (`Breakaway.KnownIssue`).

**Test.** `SoundAlone.KeepsMostOfAShortBufferWhateverItsPath`.
