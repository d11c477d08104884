# A queue passed for an earlier path, and jitter lost a reroute

Found by a model that tested the clocks on real processes and had written none of them.

| How it showed | Cause |
|---|---|
| A link became 1 ms shorter each way, and one way then queued for 2 ms. Sound played 1 ms out, as `proven`, with no end. | Any round trip that the link had first had was taken for symmetric. |
| After a reroute, 3 s of jitter muted two-clock sound for good. | In noise every round trip matched the first, and the followed one was thrown away. |
| So did a reroute during 20 us of jitter. | Four exchanges had to show it alike both ways within 1.5 us, and it was never looked at again. |

**Fix.** Each end [keeps account of the two ways](../link-symmetry.md).

**Cost.** A path that gets shorter unseen, and comes back unseen or one way at a time, is muted until `fabric measure`. A queue would look the same.

**Tests.** `Symmetry.*`, `Jitter.AfterARerouteLeavesNoMute` and `Jitter.DuringReroutesLeavesNoMute`.

## What a second model found in the fix

| How it showed | Cause | Now |
|---|---|---|
| A queue that moved to the other way, and then ended, muted for good. The fix had caused this. | The move kept the round trip, and was dropped as a step. | It is kept, and counts if the path then adds up to even. |
| One way had grown and the other shrunk. A step beside a queue unmuted it, 60 us out. | A possible step forgave all that was known. | It does not forgive a way that had shortened. |
| So did one end's lost file. | The other end told only its first round trip. | It tells that of its shorter way, twice. |
| So does a creep in one way, with a sudden opposite change in the other. | The way of a creep was not measured. | [It is](creep-and-opposite-change-cancel.md). |
| Mixes of passing delays and cuts muted for good in 3 of 49 runs. The fix had caused this too. | A growth in a cut was not entered, but its fall was, so one way seemed shorter than ever. | After a change that was missed, a fall to the first round trip is believed (`Symmetry.DelaysAndCuts`). |

The widened search found one more, `drills.seed-30000000893`. A line that was drawn from two paths passed for sharp, and its error now counts that.
