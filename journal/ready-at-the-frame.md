# Being ready at the frame

Salvos split or failed where a node stalled or a link lost packets, long link offsets slowed them, and one client could black out the plant.
Figures are simulated, on a tenth of Larkspur, unless they say otherwise. Samples are small.

## A node that stalls

It woke, read the hint, sent its joins, and 3 ms later wrote the named frame from the old source. If it skipped that frame, the take counted as missed.

| Option | Verdict |
|---|---|
| Allow for stalls in the margin | It was there already. No margin covers 200 ms, and the first stall is never foretold |
| Cut to black | An absent source would then replace a good one |
| Hold the whole node's frame until the media comes | Every bystander is late for one take |
| **Hold only the outputs with a take, for the time that the stall took** | Kept. With no stall nothing waits, so an absent source costs nothing |

| Nodes stop for 20 to 200 ms | Salvos split | Big salvos failed |
|---|---|---|
| before, 30 s | 6 | 3 of 38 |
| with the wait, and media kept 100 ms past its use | 2 | 2 of 38 |
| with arming, and a link timeout of 640 ms toward an output node; five other seeds, 400 s | 0 | 7 of 499 |

The last splits came from routers that dropped a silent node's joins after 160 ms.
The first version never cleared its count of skipped frames, so a take could fire on a frame that nobody had named. One seed of the search in 1,000 found that.

**The cost.** On real processes, keeping the media longer took 7% and 13% more cores, in two pairs of single runs on a busy host. That needs measuring on a calm one.
If it holds, keep it only for a while after some node has stalled.

## Loss

With a round trip of 60 ms, a take's first three frames cannot be asked for again. [A model](../experiments/first-packets/model.py) of one link gives the share of 700-packet fetches with a hole.
Parity was not built into the product.

| Loss | Once | Parity, 1 to 10 | Twice | Three times |
|---|---|---|---|---|
| 0.1% | 48.95% | 0.15% | 0.10% | 0.00% |
| 1.0% | 99.90% | 30.75% | 7.05% | 0.15% |
| 5.0% | 100.00% | 99.95% | 83.50% | 9.05% |
| 1.0%, in bursts of 5 ms | 2.80% | 2.85% | 0.25% | 0.00% |

Parity is much cheaper at 0.1%, but fails at 1% and in bursts, and needs a new wire format. Copies need none, and only the start of a flow pays for them.

| Big salvos failed, without arming | Resending only | With copies and paced backfill |
|---|---|---|
| 5% loss on every long link | 3 of 38 | 0 of 38 |
| one plane, 1% loss, 40 ms away | 7 of 38 | 0 of 38 |

With arming too, three other seeds failed 2 of 299 and 0 of 291. Pictures of 100 Mbit/s on one plane, 30 ms away with 0.1% loss, went from 5 of 25 failed and 7 black frames to none.

## Backfill

A take plays all the past that it fetches, but needs only the oldest frame at once. The sender paces the rest. A node could have asked for each part, but that multiplies requests.

- Counting 60 ms from the hint's frame split 12 salvos from a venue 300 ms away, whose frames came later than that. A join now carries the round trip that it has crossed.
- Planning for only the first part, on any link with room for twice the rate, failed when a second salvo filled the link. It now needs room for the whole pace.

On real processes, with two venues and one room, the median of 20 salvos of 150 routes was 42 ms at an offset of 100 ms and 38 at 250. Before, it was 41 and 44, and for the five cold ones 40 and 78 (now 39 and 41).
A whole tenth of Larkspur filled its four CPUs, and did worse than before: 70 and 114 ms at 100, and 129 and 190 at 250, against 68 and 60. That was not traced.

## Floods

Sixteen connections sent salvos of 500 to a quarter Larkspur on four CPUs, on real processes.

| | Bystanders' frames lost |
|---|---|
| no budget | 77% |
| a budget that refuses at once, with a second's credit | 78% |
| refusals held for a second, and 0.6 s of credit | 1.1% |
| higher rates for small plants, and a third of them on a full host | 0.1% |

A client that is refused at once asks again at once, which was probably the second row's load. The first rates refused a drill's valid four salvos a second.
Small salvos, and those that name a frame, have no budget yet.
