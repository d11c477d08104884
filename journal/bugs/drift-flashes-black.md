# A free-running camera flashed black at each slip

Found by a model that tested a whole show and had written none of it.

**How it showed.** Each time that its clock had drifted by a frame, one black frame went out.

**Cause.** Every move of a stream left a frame empty, so that outputs would mark it.

**Fix.** Drift now moves a source by one frame at a time, and its picture with no gap: one is repeated or dropped. Sound and data are still marked for that frame. The cost: where a slip used to be several frames, as at 50 frames a second or with a long buffer, sound is marked that many times as often.

**Test.** `Drift.RepeatsOrDropsOnePictureAndShowsNoBlack`.
