# Takes across long links

**Problem.** Between two sites 60 ms from the registry, a cold take needed 312 ms where the delays add up to 180. Drawn plants with far sites were 12 frames over
their floor at p99. The hint went to the node, and the join came all the way back. All figures here are simulated.

| Change | Gain |
|---|---|
| The plan counts on head starts, and any far fetch gets them | `far-take`: 312 to 192 ms |
| The near end of a long link **offers** the flow, and sends it just behind the hint | a wall 60 ms from the hub and a camera 20 ms from it: the lead falls from 220 ms, by the delays, to under 130 |
| The house frame need only follow each destination's frame before the cut | up to a frame wherever the link offset is not whole frames: the take had waited once for the house frame and again for its own |
| A follower's near neighbour gives the second hints, and hints with less far to go than the request count as arrived | see below |

With the first three, and the neighbour, 50 drawn plants had 0 of 2,665 takes fail, 1.06 frames over the floor at the median and 4.4 at p99. The tail was the rule that one
replica's failure must not split a salvo: it planned a follower's salvo as if only the far leader's hints would come. But the leader has the request, which left after
the hints, so any hint with less far to go has arrived.

## What went wrong with offers

The first version split salvos on four drawn plants and in one old drill, with no fault. The second cause here was found by reading.

| Cause | Fix |
|---|---|
| A leave that was still crossing the link cancelled the offer. Or the offer was ignored, since the link still seemed to carry the flow | An offer always sends its backfill, and outlives leaves and hellos for a round trip |
| A router ignored a head start for a stream that it had, and then left the stream before the join came | A head start holds a stream as well as joining it |
| A follower far from the leader took a flow to be playing, and sent no offer; the leader knew better, and counted on one | Such a follower offers warm flows too |
| The stream had just been joined for a shorter link offset, with less of the past | The head start asks for the rest |

An offer waits until the far end is sure to have had its word, since a router drops what it has not joined. Carrying that word on the trunk itself would save
2 ms, and was not built. The join still asks for its backfill, which so crosses the link twice. That is why an offer must gain 8 ms, and Larkspur has none.

## What is left

Sending by slots then brought routes that must be hurried, which only their node asked of the source, and drawn plants put operators in every site. On 48 such plants none of 2,539
takes failed, but p99 was 8.9 frames over the floor, with hints counted as arrived. Hurrying from the head start too brought that to 8.2, and the median is 1.13. On 64 fresh plants, none of 3,051 takes failed and p99 was 5.4. The aim was 2.

We did not trace the rest take by take, and did not time the counting of hints by itself. The worst takes are on plants with floors of 90 to 400 ms. Two costs are known there. The floor starts at the operator's site, but
nothing is hinted until the request reaches a replica. And a salvo of several nodes waits for the second soonest replica's push, so that no replica's failure splits it, while the floor counts the soonest.
[A salvo's timeline](take-timeline.md#drawn-plants) has since traced them, cause by cause.
