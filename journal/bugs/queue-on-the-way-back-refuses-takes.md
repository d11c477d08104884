# A queue on the way back refused takes, and no force could pass a queue

Found by a model that tested measured links on real processes. Both were new since 0.6.0.

**How it showed.** With 150 ms of queue from a room to a venue, where no media went, takes from the venue were rejected: "takes up to 77.25 ms". It took 2 ms, and its other
routes were `live`. With that queue in one plane, `protection` fell to `single`, and `why` gave the same false figure. Besides, a queue of a few seconds in both directions
rejected a take that was scheduled an hour ahead, even a forced one.

**Cause.** Half of a round trip was given to each direction. And admission treated a measurement, which holds only for now, like the plant file.

**First fix.** When a link's figure moved, the change in the difference of its two crossings said which direction to spare. The direction that had gained was still planned with half, so a take
there was accepted and played black. To count it whole would have been right only at first: a clock with no other path gives way to the queue within minutes and leans, and the queue would then count one and a half times.

**The direction that gained** was at first still planned with half, so a take there could be accepted and play black. Counting it whole is right at first. But by the flywheel's rules, a clock that has no
other path moves to the middle of its bound within minutes, and leans by the other half. Valid takes would then be refused for good.
So each exchange is also timed by the two ends' plant times, and a gain counts only as far as both measures show it. It is flooded as a negative `spared`.
**Fix.** Each direction is timed by the clocks at its two ends. Whatever a clock makes of the queue then adds to one hop what it takes from the next, and the path's sum is what media really loses.
A route that is too late only as measured is treated like one with no path: it is rejected unless it is forced, and then has a warning.

**Tests.** `RealLinks.AQueueOnTheWayBackRefusesNoTakeAndCostsNoProtection` and `RealLinks.AForcedTakeIsWarnedOfAQueueAndPlaysOnceItHasPassed`.
For the gain, `RealLinks.AQueueOnTheMediasWayCountsInFull` and `AQueueThatLastsIsNotCountedTwice`.

**Still open.** A model that tested this on real processes found that the delay still counts as half on a source node's own links, or after the receiving router restarts. No fix was tried: `RealLinks.KnownIssueSoDoesOneOnTheSourcesOwnLink`.
**Tests.** `RealLinks.AQueueOn*`, `RealLinks.AForcedTakeIsWarnedOfAQueueAndPlaysOnceItHasPassed` and `LinkMeter`.
