# Writing ahead could overrun the ring at high rates

Read in the code by a model that tested the media path and had written none of it.

**Cause.** A node that stalls writes up to 40 ms ahead. Above 200 frames a second that is more than the ring's eight frames, so a frame was overwritten before it was due.

**Fix.** It writes at most five frames ahead. **Cost.** Above 125 frames a second, shorter stalls are ridden out.

**Test.** `WriteAhead.StaysWithinTheRingAtAnyRate`.
