# Data of another frame rate played as `live`

Found by a model that tested plain RTP and had written none of it.

**How it showed.** Data at 50 frames a second played on a level of 25, with two frames' packets in each.

**Cause.** Only pictures and sound were timed, and every other frame passed for a second field.

**Fix.** Data is timed as pictures are, and is marked after 8 frames. Periods of over a frame and a half say nothing, since data may be sparse. The cost: data with a timestamp for each field, which does not state its fields, now plays only in a source with an interlaced picture.

**Test.** `WrongRate.OfDataIsMarkedAndNamedUnlessItMayBeThePicturesFields`.
