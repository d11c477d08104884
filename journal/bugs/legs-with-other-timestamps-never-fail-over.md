# Legs of one sender whose timestamps differ never failed over

Seen by a model that tested the fixes and had written none of them.

**How it showed.** The second leg's timestamps were 5 s ahead, with no SDP to say so. When the first died, the input stayed dead. 0.5.0 failed over in five frames.

**Cause.** [The fix for a wrongly patched leg](second-leg-airs-another-sender.md) judged such a leg by its timestamps alone.

**Fix.** While they are so far apart, digests of both legs' packets are compared. If all of the second's are on the first, and the content changes, it is the same
sender, and the stream starts again on it once the first has stopped.

**Cost.** Bars, tone and silence show nothing, so such a leg stays shut out. The verdict takes about half a second, after a hand-over too.

**Tests.** `edge.Legs.TheSecondTakesOverIfOnlyItsTimestampsDiffer` and `ASecondWithOtherTimestampsIsNotKnownByContentThatNeverChanges`.

**What failed first.** A packet that the first leg had lost counted as a difference, so a leg that was lossy before it died did not fail over.

A pause on both legs restarted the stream on whichever came back first. The second must now have kept sending.
