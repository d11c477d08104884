# A 29.97 Hz file of timescale 600 stays black

Found by a model that tested foreign inputs. **Open.**

**Cause.** Its timestamps are rounded to 1.67 ms, so 49 periods in 50 are exactly those of 30 Hz, and the stream is refused as that.

**Not tried.** Accepting the rate is not enough. By our reading, at 59.94 Hz the even periods would pass for a creep and each long one for a step, so lip sync would drift with no mark.
It needs the allowance for rounding widened from 1 ms.

**Test.** `WrongRate.KnownIssue`.
