# What a stall costs on real machines

## The problem, and how we knew

With arming, big salvos had stopped failing on [27 virtual machines](salvos-between-machines.md), but only 99.89 to 99.97% of frames were clean, and the slowest salvos took 240 to 370 ms.
We logged every late wake-up and late frame, and kept the counters. There were three causes.

| Cause | Evidence |
|---|---|
| Nodes asked again for packets that were only late | In 80 s they asked for 2.2 to 3.3 million, on links that lost none. One venue's machine began to stall for 55 to 67 ms, where routes had about 75 ms in hand. Its border routers were then 202 ms behind, 3,735 requests expired in them, and 13,000 frames were lost. |
| Nodes had forgotten that their host stalls | Spells of stalls came up to a minute apart, and the memory was 5 to 10 s. So each spell began with 8 ms in hand. |
| A flow that moved left a hole in its plane | Every node counted 16,000 to 33,000 lost packets in 200 s, while flows moved off a slow core router 24 times. The run ended with protection not restored. |

## Asking again

A node asked for whatever was overdue, up to ten times in a link offset. One venue's stall made every node do so for all its flows, and the answers left with the late media.

| Option | Verdict |
|---|---|
| A smaller budget for repairs | Not built. It would also starve the real repairs of a lossy link. |
| The sender ignores a request that crossed with its packets | Not built. It needs a time for each stream and port on the routers' fastest path, and cannot see a request that waited in a stalled network. |
| **On a path that loses nothing, wait for a gap** | A loss shows when the next packet comes. The node waits for that only if there is still time for a round trip to the source. |
| Also hold a new flow's requests while most others are silent | Built and dropped: 1 of 359 salvos failed against none, and the median fell by 4 ms. |
| Also wait where a flow has given up a plane | Built and dropped: 16,672 marked frames against 16,648, with starved venues. |

Each row is 40 s of `small-on-hosts`, simulated, on one seed. Writing ahead was changed in the same build, but no output node stalls in the first row.

| Weather | Before: clean; big salvos failed; median | After |
|---|---|---|
| venues stall for 30 to 65 ms every 3 s | 92.97%; 19 of 79; 127 ms | 99.986%; 0; 91 ms |
| the recorded traces | 100%; 3 of 79; 96 ms | 100%; 2 of 80; 59 ms |

On the machines, requests fell from about 33,000 packets a second to 1,500.

Two first tries failed. Allowing one round trip on a single path lost 3 frames in `router-loss`, in the second before new loss was measured, so such a route must have time for four.
And holding back a frame's own last request muted two frames of `drawn-faults`, so that request is held only while the flow is silent.

## Writing ahead

With a fixed 45 ms, late frames fell from 10,022 to 1,281 in two runs on one set, though the second had calmer rooms. The median single take rose from 44 to 71 ms, since a take cannot change a written frame.
We replayed the logged stalls through other rules. The model counts about an eighth of the real losses, so only its order means anything.

| Rule | Frames lost in the two runs | Mean ms ahead |
|---|---|---|
| as it was | 1,276; 856 | 10 |
| follow the third longest stall of 90 s | 792 to 999; 216 to 629 | 14 to 22 |
| always 30 ms | 21; 283 | 30 |

No rule foresees a host's first stall, and a fixed one would slow every calm take. So a node that has had two stalls of 12 to 40 ms, over 11 s apart, stays 30 to 40 ms ahead for two minutes.
That rule was not timed by itself on machines. `stalling-nodes` did not change, since few of its stalls are that short.

## Links that grow: waiting was wrongly blamed

If every venue's links grew by 100 ms amid takes, frames were lost that the link offset has room for. `fabric-lab drill slow-venues --simulate --seconds 2` showed it. With seeds 1 to 20:

| Build | Seeds that lose frames | Frames lost |
|---|---|---|
| 0.6.0 | 7 | 570 |
| ff4586c3, before nodes waited for a gap | 3 | 465 |
| 43c3e389 | 9 | 5,257 |

With `Feeds::can_wait_for_a_gap` always false, the three worst seeds lose 122 frames, not 4,577. So we blamed the wait. But any change redraws the noise, and so cures the worst seeds. On 60 fresh ones, 21 to 80:

| Build | Seeds that lose frames | Frames lost |
|---|---|---|
| 0.6.0 | 14 | 3,445 |
| ff4586c3 | 17 | 6,959 |
| fbec3a17 | 18 | 6,316 |
| that, never waiting | 18 | 7,298 |

So the fault is older than the wait. With no takes the worst seed lost none, which misled us again: that too only redrew the noise.

**The cause** was in the log. Six of each core router's nine links grow, so each calls itself `slow`. Once all have, none is avoided. But where that news came in two parts, the rooms moved flows off the first routers and then back.
A move left the old router at once, and the new one needed 200 ms to fetch the flow, with 90 ms in hand. Any move off a slow router, or back to it, had that hole.

| Option | Verdict |
|---|---|
| Never avoid a router | Only to test the cause: seeds 1 to 24 lost nothing. |
| Do not call a router slow for links that grow | Not built. At first a longer path looks like a queue, and real slow routers would still leave the hole. |
| Move one plane after the other | Not built. It does nothing for a route with one plane. |
| **Keep the old way until the new one delivers** | Seeds 21 to 80: 2 lose 158 frames. `distant-router-recovers`: none, against 234. |

The old way is kept only while it is still a shortest one, or a stream could circle. So a drained router is still left at once.

In both seeds that are left, a cold salvo was sent within 20 ms before the links grew. It cut on the start of its backfill, and the paced rest was then 100 ms late.
`cold-salvo-as-venues-move` loses 112, 112 and 170 frames on three seeds, and none with pacing off. But pacing is what keeps take time from growing with the link offset, so that fault stands.

## Moves

A router that moves a flow asks the new path for what it missed, and passes that on. But the next router had not asked, so it sent the backfill only to whoever had last joined.
The mover now names the streams that it has resumed, and each router tells those below. One drain lost 40 packets in a test, and now loses none.

## A wrong guess

The margin for network hold-ups stood at its cap of 40 ms for nearly every salvo, while 99% of entries were under 12 ms late. That looked like waste.
But the latest were 30 to 65 ms late, and by our estimate a margin of 20 ms would fail 0.7% of big salvos. It stays.
