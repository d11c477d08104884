# A failed cue was missing from the export of its own time

Found by a model that ran a match by the manual, and had written none of the log.

**How it showed.** A cue failed because its camera was off. Its lines bore the time of the last try, were out of order, and were not in the export of the second that they named.

**Cause.** A take that never played is filed under its salvo's time, and was printed with its last frame's.

**Fix.** It is printed with the time that it is filed under. Filing it by the last try would have entered old takes twice at the next replay. Its `frame` is still the last one named.

**Test.** `KeptLog.ACueThatFailedIsFoundAtTheTimeThatItBears`.
