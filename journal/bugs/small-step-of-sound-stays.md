# A small step of a sender's timestamps stayed in its lip sync, as `proven`

Found by a model that tested plain RTP and had written none of it.

**How it showed.** A locked sender's sound stepped forward by 12 samples, on a path with 1 ms of jitter. It played 12 samples out for good, unmarked and `proven`. With 4 ms of jitter, so did a step of 4 ms.

**Cause.** A jump of 2 ms or less was never taken off. A larger one was judged by the arrival of one packet, so a late packet made it a pause, which keeps `proven`. Unlocked sound
and a locked picture's small step had the same fault.

**Fix.** Sound cannot overlap, so a jump back is a step at any size over one sample. So is one of under 0.2 ms. Any other is a pause on trial: nothing plays
for 120 ms, or 500 ms for a small one, and one packet that comes sooner than the path allows makes it a step. A small pause also ends `proven`. A locked picture's small step is judged by arrival, as a larger one was.

A picture that stepped by whole frames, with its first packet late, passed for dropped frames in the same way. It gets the same trial, but plays meanwhile, since senders drop frames often.

**Cost.** A true pause of sound is marked for that much longer.

**Wrong first try.** One odd packet, 5 samples out, then passed for a step, since the next packet agreed with it to within 1 ms. A packet that is back on the old count now confirms nothing.

**Wrong second try.** A tester of the fix found that timestamps which wobble left up to 101 samples behind, where 0.7.0 left none: a jump of one sample, or across a gap, was believed, and its return taken off.
And a true loss of half a packet was taken for a step. A wobble is now taken off both ways, a lone jump goes on trial, and a picture's change that undoes the last is judged as that was.
A locked picture's lasting change that is smaller than the jitter is judged over half a second, and may still be wrong.

**Tests.** `Wobble.*`, `Step.OfAnySizeIsTakenOffThoughThePathJitters`, `Pause.OfSoundIsNoStepThoughThePathJitters`, `Step.OfAPictureByWholeFramesIsTakenOffThoughItsFirstPacketIsLate`.
