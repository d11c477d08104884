# Regions on separate machines

## The question

With one registry, ten thin Larkspurs never came up whole on real machines. As ten regions, are they all live 30 s after a cold start, and do a take's time, a destination's cores and a replica's busiest thread stay what they are for one?
One machine cannot say: a single thin Larkspur needs more than eight of its CPUs. One region runs first, then three, and ten only if three hold.

## The runs

Thin media, encrypted links, 600 changes a second in each region, and a tenth of the routes from other regions. Each run is 60 s, by [these commands](../docs/scale.md#regions-on-separate-machines), with seeds 11 and 12.
A region has 11 shared virtual machines, with 53 cores: three rooms of 8, two core machines of 4, two venue machines of 6, three replicas of 2, and its operators'. Tunnels that use their own cores joined them, and their processors may differ by a factor of two.
The build is a784c52a, which picks frames late but has none of [the later changes to that](picking.md). No run was dropped.

| | One region | Three: r1; r2; r3 |
|---|---|---|
| all live after a cold start, s | 2.3 | 26; never; 2.4 |
| big salvos failed, of 30 each | 2 | 9; 10; 2 |
| the same, away from starved machines | 0 | 0; 1; 2 |
| a big salvo's median, ms | 144 | 107; 153; 105 |
| a single take's median, ms | 42 | 37; 56; 42 |
| clean frames | 95.3% | 94.0%; 92.8%; 98.1% |
| cores | 9.7 | 8.8; 13.9; 10.9 |
| the busiest thread of any replica | 0.21 | 0.49, in r2 |

Pooled, three regions' median take times are no worse than one's, and they use 15% more cores for each destination. The busiest thread is a replica's background thread, in the region that lost most frames. Nothing was misaligned, falsely live or lost.

| Ms after a replica had the request, for three regions' 83 big salvos: median (slowest 1%) | Half of the nodes | 90% | The last |
|---|---|---|---|
| nodes have the hint | 7 (22) | 11 (232) | 12 (274) |
| nodes have the entry | 25 (52) | 30 (165) | 30 (240) |
| nodes have the new media | 28 (150) | 46 (never) | 56 (never) |
| the named frame | | | 106 (478) |

The limit is 36 ms at the median. Until 90% of a salvo's nodes were ready, the rooms' machines computed for 20% of the time, sent for 10% and were idle for 57%, and their hosts withheld 13%.

## What stands in the way

**Starved machines, and not the number of regions.** Three of nine room machines were last for 52 of the salvos, and their hosts withheld 29% to 51% of their time meanwhile. A core machine of r2 lost 53% over the whole run.
r2 was shedding outputs from its first second, which is why it was never all live. One region alone fails in the same way, with one room at 33%.

So three do not hold, and ten were not run. These rooms had no [twins](twins.md), and no bare loop was run beside them.

## A region's power cut

No region has been lost on separate machines. When one of three is killed whole under load, do the others go on switching, and does it come back by itself?

One run of 036265d2, in the same shape on another 33 machines, for 70 s with seed 21. All of r1's processes were killed 20 s in, and started again 10 s later.
**The plant had collapsed before the cut, so the run does not answer the question.** No region was ever all live, and four of the six venue machines lost 31% to 74% of their time to their hosts.

| | r1 | r2 | r3 |
|---|---|---|---|
| big salvos failed, of 35 | 35 | 35 | 35 |
| singles failed | 59% | 47% | 93% |
| clean frames | 42% | 57% | 72% |
| cores | not counted | 20.7 | 24.2 |

That is twice the cores of the first runs, and the replicas' machines were idle for only 10% of the time. Whether the weather or a change of the product doubled them is not known.
Nothing was misaligned. But in r1 one route that was accepted never cut, and is on record as `replaced`. In r3 two levels cut on a frame that no answer named, and over 1,100 cuts could not be checked, since their look-ups went unanswered. None of these is traced.
