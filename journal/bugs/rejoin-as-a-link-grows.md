# A flow that is taken again just as its link grows has a hole

Found in a simulation, and traced by a model.

**How it shows.** Every venue of a tenth of Larkspur moves 100 ms further away, under 300 changes a second. About 0.35 s later, some destinations lose three frames or so.
It was taken for a fault of measured links, since one run lost 41 frames where 0.6.0 lost none. But which takes fall in that moment is chance:

| 24 seeds | Seeds that lost frames | Frames | Worst seed |
|---|---|---|---|
| 0.6.0 | 8 | 3,284 | 2,280 |
| with measured links | 10 | 3,241 | 1,379 |

**Cause.** A flow that is left goes on arriving for a round trip. A router that joins it again in that time drops this tail, or a take would cut on it and then meet the hole behind it.
It timed the tail by the link's figure, which takes about a second to follow a change. The same two takes lose nothing once it has, and nothing is lost with no takes.

**Wrong guess.** The core's routers call themselves slow at that moment, so flows that moved off them were suspected. They do that with no takes too.

**Fix.** A tail ends by the other end's answer, and not by time. A lost answer is asked for again.

**Test.** `drills.rejoin-as-a-link-grows`.
