# A step of about half a frame left lip sync out for good

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** The picture's timestamps stepped by 20 or 21 ms at 25 frames/s. Sync stayed that far out, unmarked. The new test showed it backward too.

**Cause.** Jumps of up to half a frame and 2 ms were left to the check of the phase. That measures to the nearest frame, and so read them with the wrong sign.

**Fix.** For a picture's first field, a jump from 1 ms under half a frame is judged as a step.

**Test.** `edge.Step.OfAboutHalfAPictureIsTakenOff`.
