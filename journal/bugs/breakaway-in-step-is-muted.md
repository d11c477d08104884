# A breakaway of two foreign sources was muted, though their timestamps related them

Found by the model that made [pairs need evidence](../pairs-need-evidence.md).

| Case | Cause | Fix |
|---|---|---|
| Commentary by itself, stamped from the epoch | It was placed by its arrival, and only a delay of whole frames has a cohort | It takes the nearest whole number of frames, as a picture does |
| Two cameras on UTC | Delays were numbered only on TAI | One family's 16 numbers are now delays on UTC. Sharing TAI's would have vouched for a stream that is 37 s late |

**Cost.** Such sound plays up to half a frame sooner or later than before. Spares have 15 families, not 16.

**Left open.** Streams that come on different frames are still muted (`Breakaway.KnownIssue`). A fixed input serves any number of destinations, so it cannot be moved to suit one.

**Tests.** `Breakaway.OfCommentary*` and `Breakaway.OfTwoCamerasOnUtc*`.
