# A queue on the way back refused takes, and no force could pass a queue

Found by a model that tested measured links on real processes. Both were new since 0.6.0.

**How it showed.** With 150 ms of queue from a room to a venue, where no media went, takes from the venue were rejected: "takes up to 77.25 ms". It took 2 ms, and its other
routes were `live`. With that queue in one plane, `protection` fell to `single`, and `why` gave the same false figure. Besides, a queue of a few seconds in both directions
rejected a take that was scheduled an hour ahead, even a forced one.

**Cause.** Half of a round trip was given to each direction. And admission treated a measurement, which holds only for now, like the plant file.

**First fix.** When a link's figure moved, the change in the difference of its two crossings said which direction to spare. The direction that had gained was still planned with half, so a take
there was accepted and played black. To count it whole would have been right only at first: a clock with no other path gives way to the queue within minutes and leans, and the queue would then count one and a half times.

**Fix.** Each direction is timed by the clocks at its two ends. Whatever a clock makes of the queue then adds to one hop what it takes from the next, and the path's sum is what media really loses.
A route that is too late only as measured is treated like one with no path: it is rejected unless it is forced, and then has a warning.

**Tests.** `RealLinks.AQueueOn*`, `RealLinks.AForcedTakeIsWarnedOfAQueueAndPlaysOnceItHasPassed` and `LinkMeter`.
