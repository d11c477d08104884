# A flow that had given up a plane lost a frame when the other died

Found by `drills.seed-92026456`, when a change to how nodes start moved its timing.

**How it showed.** A queue on both planes had made a flow give one up. The queue ended, and 0.4 s later the router of the plane that it had kept was killed. One frame was lost, though the other plane was free.

**Cause.** After a queue, silence brought the other plane back only once the missing packet was a whole link offset old, which is too late to fetch it.

**Fix.** It comes back when half of the slack has gone. A queue that is as late as that is known by its arrivals, and still keeps the plane away.

**Test.** `drills.seed-92026456`.
