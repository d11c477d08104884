# Backfill from far venues

**Problem.** With venues 100 ms away, salvos missed their frame in simulation with no fault. The windows of backfill had been sized on Larkspur, where
every round trip is shorter than the backlog time.

`tests/drills/plants/far-venues.toml` with its far venue at each distance, 200 changes a second, seeds 1 to 3 for 20 s each. Takes that failed, of about 2,400, and frames marked:

| One way | 8404864 | Windows mended | Naming mended too |
|---|---|---|---|
| 30 ms | 10; 0 | 0; 0 | 0; 0 |
| 100 ms | 22; 3 | 5; 0 | 0; 0 |
| 300 ms | 62; 2,284 | 20; 0 | 0; 0 |

| Fault | Now |
|---|---|
| A second joiner got what had come of an answer, and never the rest: nothing shows that the end of an open range is missing. | Every joiner is added to those who wait. |
| Waiters were forgotten after the backlog time. | After that and the round trip to the source. Never forgetting would send every repair to every port that had ever asked. |
| A node took the round trip to be the backlog time at most, and asked again too soon. Between asks it ignored new losses, which the nearest router could have mended. | Only what has been asked for waits. |
| A take's flows were joined 300 ms before its frame. At 300 ms the hint joined them, the entry let them go, and the take joined them again. The first answer made the cut, and then came a hole of 5 to 11 frames. | Twice the link offset and 200 ms. |
| Naming added each node's transit to its own fetch, but a replica vouches by the longest of each. Within 100 ms the hint hid that. | Naming uses the same sum, and costs up to the difference between the nodes' transits. |
| Red and blue moved to an added or remaining link 300 ms apart, and a move takes a round trip. With a venue at 200 ms, 248 frames were marked. | Each step grows with a bound on the round trip. None marked. |

The windows were mended together, so their separate gains were not measured.

**Wrong guess.** The last failures all had the tightest frame that could be named, so a slow disk was suspected. Three replicas failed on the same takes,
which ruled that out, and printing the two sums showed the mismatch.

**Left.** With the venues' links cut to 60 Mbit/s, which their live flows can all but fill, 3, 17 and 32 takes still fail (from 22, 47 and 255), and 2 frames are marked at
300 ms. Admission counts a salvo's own backfill, but not that of earlier salvos still on the link, which is the likely cause.

**Tried again for 0.8.0.** That plant is `drills.full-far-venues`. With seeds 1 to 15, for 20 s each, no take failed. With its links cut to 45 and to 50 Mbit/s, seeds 1 to 6 had 31 to 135 requests refused
for capacity, but no admitted take failed and no frame was marked. We did not find which change ended it.

## A flow that was never joined

The registry took a flow to be playing from its take's frame, and timed other rooms' salvos to fetch it from there. A node that is cut off has never joined it.
A flow now counts only once its node reports it, and while that node is heard. Reports are 200 ms apart, so for that long a newly fetched flow is timed as cold. By
estimate that touches 0.2% of Larkspur's takes. Trusting the take until the report was overdue would have been free, but leaves that same 200 ms in which a salvo splits.

The seeded search then found the opposite case. A leader 38 ms from its followers planned a take back to a flow that an entry still on its way into the log was replacing.
A follower's push let that flow go before the second take came. A level now stops counting as soon as a take to it is proposed.

## The three frames after a router's kill

The [independent check](independent-check.md#repeated-on-5e57ce6-and-0528c6f) once saw three frames marked after a core router was killed. The clue was that the destination
had been added, and had played for 0.25 s. Added blue links came up 300 ms after red ones, so that flows never move in both planes at once, and an added node so began on red alone.
In simulation on 8404864, killing red's core 1.1, 1.2, 1.25 and 1.3 s after the change marked 8, 3, 1 and 0 frames at each added destination. The original run was not repeated.

A link that leads only to added processes can move no flow, so it now comes up in both planes together. Where added routers meet two old ones, the links to the first do.
