# After a short set-back, an earlier cue undid a later take

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** A node died with a cue and a later take unsettled, and the time went back 8 s. The output ended on the cue's source for good.

**Cause.** Only the take was stranded, since it had named no frame, and it was brought forward in front of the cue.

**Fix.** A cue is stranded too if such a take was placed behind it. A take that is brought forward stays behind an earlier cue whose frame is near again.

**Test.** `registry.Seconds/SetBackBy.ATakeThatADeadNodeMissedStaysBehindTheCueBeforeIt`.
