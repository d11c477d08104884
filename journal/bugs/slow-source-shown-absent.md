# A healthy source below 5 frames a second was absent, and its output marked

Found by two models that tested the media path and takes, and had written none of the code.

**How it showed.** At 2 frames a second most takes were rejected. At 1, a clean output read `marked` about half of the time.

**Cause.** Two fixed times, 200 and 500 ms, were shorter than a frame.

**Fix.** Each is now at least a frame and a little.

**Tests.** `diagnosis.SlowRates.AHealthySourceIsPresentAndItsOutputLive`.
