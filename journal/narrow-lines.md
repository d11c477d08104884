# Cold takes on narrow lines

## The problem

A station's line carries two or three feeds, and its link offset is some 400 ms. A cold take there waited about that long, though the line was a third full.
Live media always went before backfill, so the backfill had only the line's spare capacity. Unless that was four times the flow, the planner gave up on it, and named a frame that had not been captured yet.

The priority was the wrong way round. A new flow's live packets are a whole link offset from being due, and its backfill is due now.

## The options

| Option | Verdict |
|---|---|
| Count on backfill whenever the spare capacity outruns playout | Not built. On a line of 20 Mbit/s with two feeds and a third joining, 2 are spare, and the take would still wait 280 ms. |
| Leave the old flow first, since the node has it past the cut already | Not built. A take that missed would have to fetch it again, and admission would count flows by time. |
| Hold live media back once backfill has queued for a step | Not built. The node would see live media start and then stop, which is how a plane fails. |
| **Send the joining flow in order, with its live media behind its backfill** | Chosen. The flow was admitted, so it has at least its own rate, and a take waits only for its first frames. |

The parts of all flows that are catching up on a link go in the order that they are due, a frame at a time. The node knows that it is catching up because only backfill has come, and then takes silence for a queue and not for loss.

## Figures

Simulated. `cold-takes-on-a-narrow-line` has feeds of 6 Mbit/s on 18, 20 ms away, with a link offset of 400 ms. The floor is 20 ms. Seed 1, 30 takes.

| | Median, ms | Failed; frames marked |
|---|---|---|
| the planner does not count on the order, as before | 453 | 0; 0 |
| in order, waiting for 80 ms of media, in parts of up to 64 ms | 113 | 1; 1 |
| a frame at a time | 73 | 1; 1 |
| and an offer is doubted for a round trip, not for twice the backlog time | 73 | 0; 0 |

That is 2.6 frames over the floor. A take that comes within a few frames of the last one takes 110 to 150 ms. If the line is then booked to its capacity, it still waits the whole link offset.
So the aim of three frames is met only at the median. The drill first had that limit at p99, failed it, and now bounds the median alone.

## Wrong guesses

- **That it should apply to any link that is short of room.** On `full-far-venues`, where dozens of flows with several link offsets fill a link, it marked 63 frames and split a salvo. That was not traced.
  A flow that starts late never catches up on a link with nothing to spare, which may be the cause. So it is kept to lines that eight such pictures would fill, and the planner counts on it only with a quarter of one to spare.
  At sixteen, a salvo of two cameras missed its frame when one of ten more came at the same moment and filled the line (`FullLinks`). That was not traced either, and may happen on a narrower line.
- **That link offsets could be mixed.** The seeded search split a salvo whose two outputs took one flow at 66 and 153 ms. The stream came in order for the longer, and so late for the shorter.
  It now comes so only to a node whose outputs all have one offset, of 200 ms or more, or to a router if the whole plant's have. A venue's uplink in a plant of mixed offsets still waits as before.
- **That a stream could stay behind for as long as it needed.** On an overbooked link it never caught up, and played nothing. It now goes live after twice the backlog time.
- **That the forwarder's count of bytes was near enough.** Filling a line of 20 Mbit/s by that count left no room for headers, clocks and control. The line's queue overflowed, each loss was asked for three times and each answer repeated twice, and so it stayed full for seconds.
  Backfill now leaves a twentieth and 1 Mbit/s, or half of the spare if that is less.

## Two takes on one line

A station's two outputs and two takes are four feeds, which its line cannot carry. Three salvos in ten had a route refused for that, with 30 stations.
A take that lacks capacity now waits, for up to a second, if an earlier one is about to cut on its node and so leave its old flows.

## An independent check

A model that wrote none of this ran the drill on real processes, and then 14 cold takes, 2 s apart, beside a second output on the same line. Up to three plants shared four CPUs. A take that was given a later frame counts as failed.

| Case | Takes; failed | Median, ms | Worst, ms |
|---|---|---|---|
| the drill itself | 30; 0 | 74 | 469 |
| one output | 14; 1 | 74 | 144: the entry left the registry 44 ms late |
| a second at 100 ms takes the same feed 1 s later | 28; 0 | 64; the second's 49 | 87 |
| so does one at 400 ms | 28; 0 | 49; the second's 37 | 76 |
| so does one at 1 s | 28; 8 | 87; over half of the second's failed | 635 |
| the same, again | 28; 1 | 74; the second's 306 | 384 |
| the same, simulated | 28; 0 | 72; the second's 317 | 337 |
| a second at 100 ms has a cue for that feed, 0.5 s ahead | 14; 0 | 67 | 75 |
| so has one at 400 ms | 14; 1 | 66 | 147: the picture came 3.5 ms late |

So the median of 2.7 frames over the floor holds on real processes. No frame was marked, but the first run at 1 s had 14 late ones.
**An output that needs older frames of a flow that its node already has does not gain.** That backfill probably has only the spare capacity, and its forecast is too hopeful. This was not traced.

## Affiliates

`plants/affiliates.toml` departs from its description in two ways. Sound is never compressed, and eight channels alone are 6 Mbit/s, so a station takes one pair of a feed's four. And the stations have no slate, and no NAT: a change of address is an outage of 0.2 s.

**The whole drill has no figures:** 30 s of it had not finished after 46 minutes of one core. The one stack that was sampled was in `ClockPartitions::relay`, whose records may grow with the number of lossy lines. These runs are simulated, with 20 stations for 40 s, a salvo every 2 s, and a tenth of the lines down or congested, which is five times the drill's share. Each cell has seeds 1 and 2.

| | Frames marked, of 100,000 | Salvos failed, of 20 |
|---|---|---|
| in order | 886; not run | 9; not run |
| and a repair is answered once in a round trip | 325; 528 | 8; 11 |
| and a join that does not fit starves itself | 131; 446 | 6; 12 |

With no line down or congested, and 10 stations, none of 45 salvos failed. Their medians were 151 to 161 ms and the slowest 247, over a floor of up to 56. Host pauses made 0.05% of frames late, since a node writes far ahead only after two such pauses.

**What stands in the way is a station with one good line.** Two feeds and a third that is joining take 18 of the blue line's 20 Mbit/s, which leaves nothing to mend a burst of loss. Nearly all lost frames and failed takes were there.
Leaving the old flow before the cut would free a third of the line.

A station whose red line was congested lost up to 208 frames, though its blue line had room. We guessed that it had shed the wrong plane. But sparing a plane whose rate is not limited changed nothing, and with no shedding for congestion at all it still lost 79 in 20 s. The cause is not known.
