# Shared sound played up to 3 ms out beside a second picture

Found by `Drawn.Pairs` at seed 205. The test had been loosened to 144 samples, and is strict again.

**Cause.** Two spares that RTCP related counted as in step within 3 ms, since reports are no better than that. But reports that put them 1 ms apart do not show them to be within a sample.

**Fix.** One sample, whatever the evidence. Sound is still in step with the picture that it was placed by.

**Cost.** With reports that are rounded, shared sound is marked beside a second picture. A second spare plays it.

**Test.** `Reports.ThatPutSharedSoundAMillisecondFromASecondPictureMarkItThere`.
