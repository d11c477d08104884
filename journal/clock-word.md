# Word of a clock, through every router

## The problem

[Testimony](clock-testimony.md) takes silence for consent. In 100,000 seeds, four frames still played misaligned, and older searches had four more. Each had its own story:
a venue stepped as a router died or stalled, or inside a change of path, or for 9 ms between exchanges, or just before a tight frame ended. Mending them one by one had already made
five special cases, and those caused two thirds of the needless mutes.

## Options

Only the last was built. The others were worked through on paper against the same list of faults.

| Design | Why not |
|---|---|
| Word flows out from the core to each source, which stamps it | Nothing changes in the media path. But each hop adds a wake-up before the frame can leave, a site that is cut off has no anchor, and two core routers that disagree need a tie-break within the frame. |
| Each router sends a table of clocks and times beside each slot | The most general. It grows with the plant, and a cold take needs it sent with the backfill. |
| Word must reach the destination's own oscillator | The simplest to prove. Every room link would need 150 exchanges a second, and a step or noise in a room would mute it. |
| Testimony, with a positive answer from every clock after each slip | A flood for every clock, and a lone router's step mutes until the furthest has answered. |
| **Routers lower the time in each stamp to what their inbound link has agreed through** | Constant work for each run, no new message, and backfill is covered as it passes. |

One idea looked like it needed no anchor at all: a message that left a steady clock and arrives on time shows the receiver steady, so long links carry steadiness forward.
But the sender learns of its own steadiness a period late, and that lag grows round every loop.

Word is kept for each plane, because two clocks confirmed by different planes share no router. Strictness has a price that we worked out before building: one stall of a whole host leaves a gap
of over 8 ms on every link, and muting that frame alone would miss 99.999% clean. Hence *thin* word, which plays until something speaks against it.

Testimony stays for steps that take the shared router along. Its slips of no size, its missing clocks, its rule for added links and the source's wait for every parent are gone.

## What the searches found

| Found by | Fault | Change |
|---|---|---|
| seed 70113191 | A step in a warm-up blunted both links for 80 ms, and blunt links let word pass. | A link counts as blunt only after a second of it. |
| seed 90002819, which the old design fails too | The root stepped with one venue. Both venues then had narrow bounds, 1.7 ms apart, for 90 frames. | A link is broken while the times at its ends do not meet. That replaced a timer. |
| the drill `replant` | Media moves to a new link 40 ms after an edition, and measuring takes 0.5 s. | Such a link is thin if all around it hear one root. A Sync says whether its sender asks often yet. |
| seed 92009801 | A source that steps back asks late, and its routers only answered, so the early direction had a gap of over 8 ms. | A router sends unasked when an answer is overdue. |
| seeds 94112903, 95032565 | The shared router blipped with one source. On its long link it saw only late messages, and its own early ones were reported after the other's word had passed. | Late messages hold word back until the outward ones clear them. We had seen this case on paper, and wrongly judged thin word enough. |
| the same | The picture's clock was confirmed to the middle of the frame, and the router stepped with the sound after that. | After a slip on the way, both need the end. |
| site steps on 19 drawn plants | With sources in every site, the links down to a destination voided two clocks that had met before them: 11 plants had mutes that the judge did not excuse. The search's plants have no such link. | Outward links count breaks and do not void. Five plants still have some, of 1 to 14 frames at a destination. |
| the same | Three plants played one frame misaligned, from two sources in the site that stepped. A step forward shows there only as lateness, for a round trip. | Two equally late messages are testified. None of the 19 was misaligned after. At first noise that did so made every thin word suspect, in 5 of 6,000 seeds. |

The search now draws faults within 25 ms of each other in 40% of its clock seeds.

| Fresh seeds, on the final design | Misaligned | Other failures |
|---|---|---|
| 30,000 with the theme `clocks` | 0 | 4 muted for 1 to 18 frames: 98001425, 98055809, 98069645, 98129285. Not traced |
| 20,000 of all themes | 0 | 99007071, one late frame |

Simulated calm `match-day`, `many-nodes-quarter` and six small drawn plants muted nothing, on builds from before the last four rows of the table above.

## Mutes on a calm, real Larkspur

Real `match-day` muted over 1,000 frames as `clock_unconfirmed` in some 12 s runs and none in others. The host had stalled for a few milliseconds in those runs, so we guessed that word
waited a slot at each hop after a stall. That was wrong. We logged the word held for each muted frame, and every exchange that disagreed.

In the first run that we traced, all 3,328 muted frames (warm-up included) lacked word of one source in one plane, for up to 0.6 s at a time, with an objection. A later run showed why. A busy source's Syncs
take 3 to 5 us longer between their two kernel stamps for a while, just over the tolerance of 3 us. We suspect cold caches. Once eight more had disagreed than agreed, the link was judged
rerouted and measured afresh, and it objected meanwhile. Any late wake-up then made the other plane's word thin, and thin word does not play against an objection. The simulator's noise has no such spells.

Now an exchange that is only slightly late, in one direction, does not count toward measuring afresh while others still agree. It is discarded as before, so nothing more is confirmed.

| Not done | Why |
|---|---|
| Widen the tolerance | It would hide larger steps. |
| Measure afresh without objecting | The link would still be blind for 0.6 s, and its word would pass unchecked. |

These are full Larkspur, seed 5, on 32 Zen 5 CPUs, with the logging built in. The builds were not run in turn, and the fault shows in only some runs, so the test is the firmer evidence.

| Build | Seconds measured | `clock_unconfirmed` | Link ends measured afresh, warm-up included | CPU seconds that the host withheld |
|---|---|---|---|---|
| before | 12, 12, 18, 18 | 1,347, 0, 0, 0 | not logged, 0, 0, 4 | 1, 0, 0, 0 |
| after | 18, 18, 18 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| after, with every router and node paused for 105, 105, 50 and 15 ms | 12 | 194, in six frames at the pauses | 0 | 0 |

Outside the measured seconds, the fourth run before muted 3,627 frames, and the first run after muted 56 in two frames of its warm-up. The second run after had 250 late frames, with a core busy beforehand.
In `clock_test`, a link with 70% of its messages one way 3 to 4.5 us late had three jumps in 10 s before, and has none. 1,500 fresh `clocks` seeds passed.

A simulated quarter `stormy` is unchanged: 48, 56, 179 and 84 such mutes in 20 s, beside 1,700 to 2,300 late frames. In 339 of those 367, one plane's last word carried an objection and ended before the frame did,
and the other's was not firm for both clocks. We take that for a late message just before a stall. To play those frames would be to guess that it was noise, so they stay muted.
One real run muted 5,940 frames after a stall of 105 ms. It was not traced, and pausing the plant for as long did not repeat it.

## What is left

A site that steps whole, with both sources and the destination in it, is still caught only by testimony. That needs 10 to 25 ms, which a tight link offset does not leave.
The sound then moves against the picture within one frame, as it does when one clock steps. Closing it needs the first design above, for the site's own uplinks.

A two-clock route whose media has only one way is now muted while a router on it steps, though the clocks have another path.

## The cost of clocks

Larkspur's clocks sent 62,000 datagrams a second. On a quarter Larkspur `perf` put a tenth of all CPU in sending them, at 6 us each. [A lone datagram costs the same](peers.md) by every
way of sending, so only fewer will do.

The floor is set by the 8 ms blip. A step is certain only in the direction that it makes early, so every link that confirms must be crossed each way that often: 96 links, 300 times a second, is 29,000,
and a Follow_Up for each frame makes 34,000. We are at 43,000, with 6,500 on the links that only keep time and 2,400 for seeing a lone source's blips of 4 ms.

| Not done | Why |
|---|---|
| Exchange fast only where a two-clock route needs it | A take needs word of frames from before it was asked for. And in both reference plants nearly every source node has such a route. |
| Check one plane densely, and the other once a frame | A blip is missed if the dense plane fails at that moment, and a router's step mutes until the other has caught up. |
| Use media datagrams as the messages | Switches correct only PTP for its time in their queues. |
| Let sources make do with 8 ms | It would save 3,600 wake-ups a second, and give up blips of 4 to 8 ms. |

`experiments/clock-costs/run` undoes each saving in turn.

Those are real processes on an 8-core machine: a quarter Larkspur on its first routes, which has all 48 routers and half the source nodes. There were three rounds of 3 s each, and no frame was marked in any.

| Undone | Sends a second | Wake-ups | Cores | CPU seconds that the host withheld, launch included |
|---|---|---|---|---|
| nothing | 64,900 | 15,500 | 2.97, 2.93, 2.79 | not read, 0.57, 0.08 |
| Announces ride in Syncs | 68,500 | 15,600 | 3.13, 3.24, 3.30 | 0.42, 0.24, 0.11 |
| routers between routers skip beats | 65,000 | 17,300 | 3.30, 2.95, 3.17 | 1.01, 0.33, 0.12 |
| a Follow_Up only toward destinations | 67,300 | 15,400 | 2.97, 2.99, 3.03 | 0.91, 0.06, 0.02 |
| a frame's middle is asked after only while hurrying | 67,400 | 15,500 | 3.03, 2.89, 3.24 | 0.40, 0.07, 0.06 |
| links without media are slow | 70,100 | 15,400 | 3.04, 3.16, 3.06 | 0.28, 0.17, 0.03 |
| all five | 78,600 | 17,300 | 3.34, 3.59, 3.01 | 1.08, 0.32, 0.03 |

The counts repeat within 1%. The cores are noisy: all five save 0.2 to 0.7 of a core, and the single rows cannot be ranked. Take time was not compared, and none of them is on a take's path.
A room's machine gains little, since its links were slow already: 50 clock datagrams a second on each, where there were 82.

### Further cuts, none of which was kept

Clocks were 42% of an idle plant's CPU, so we looked again for messages and wake-ups that prove nothing. Nodes that capture nothing already make only 50 exchanges a second, and sources 350.
[`fewer-clock-wake-ups`](../experiments/fewer-clock-wake-ups) has a switch for each cut. These are real processes with no routes, over sockets, in two rounds of 5 s by `bench/wake_ups.py`.

| Cut | Half Larkspur: sends | wake-ups | cores | `many-nodes-quarter`: sends | wake-ups | cores |
|---|---|---|---|---|---|---|
| none | 23,900 | 12,100 | 1.38, 1.18 | 38,800 | 21,200 | 1.76, 1.48 |
| nodes that capture nothing ask half as often | 22,800 | 12,200 | 1.51, 1.09 | 35,600 | 20,800 | 1.76, 1.76 |
| a source's router sleeps through beats at which it need not send | 23,900 | 11,800 | 1.56, 1.07 | 38,900 | 20,300 | 1.89, 1.88 |
| the last, and sources make do with 8 ms | 22,700 | 10,300 | 1.19, 0.99 | 38,300 | 18,600 | 1.87, 1.88 |

The host was crowded, so the cores show no gain that can be told from noise, and only the counts are firm. The first cut halves what those links' meters see of loss and queues, for 5 to 8% of the sends.
The second saves 3 to 4% of the wake-ups, and a source with one parent left is then answered too seldom to show a blip of 4 ms. The third saves 12 to 15%, and gives up such blips everywhere.

With links in shared memory the clocks send no datagrams within a host. Their own code is then 9% of an idle plant's samples, and no function of it has 1%. The rest of their cost is the wake-ups that the shortest blip needs.

## Short steps, and failed links

Every link that joins two source nodes is crossed both ways at least every 4 ms, so a step of 8 ms meets two messages each way.
Confirmation travels with the media, so it costs no round trip. If a link's messages were far enough apart to hide a short step, its confirmation counts only while no link in either plane has shown a step or a late message.

A failed link on the destination's side of the plant is only counted, and two clocks that came over as many still play together. So a destination's own site can step without muting sources from elsewhere.
