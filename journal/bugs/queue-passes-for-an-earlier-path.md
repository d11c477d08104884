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
