# A paced interlaced picture stayed black on a short input buffer

Found by a model that tested plain RTP and had written none of it.

**How it showed.** With a buffer of 40 ms and a path of 16 ms, about 3 frames in 100 played, and nothing was counted late.

**Cause.** The end of each field was timed from that field's own timestamp, so a frame seemed to take half as long as it did, and the stream was never moved.

**Fix.** The end of a second field is timed from its frame's timestamp.

**Test.** `Interlaced.PictureWhoseSecondFieldMissesTheBufferIsMovedByAFrame`.
