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

That is 2.6 frames over the floor, but a take that closely followed another still waited a whole link offset. The books keep the old flow until the take is on record, so the planner saw a full line that was not.

| The slowest of 30 takes, in frames over the floor | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| before | 22.0 | not run | not run |
| the planner counts only what the node's outputs can be playing | 4.5 | 5.3 | 6.2 |
| and expects no copies of what comes in order, and a leave goes at once | 2.8 | 3.3 | 4.2 |

The drill bounds p99 again. On seeds 2 and 3 one take is still over three frames. Seed 2's came 15 ms after another for the same output, so it had to cut after that one, and three feeds were on the line meanwhile.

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

### One good line

A station with one line down or congested lost frames and missed takes. A trace of every datagram on its good line showed why.

- **Clocks took up to 4.7 Mbit/s, where backfill left them 1.** A Sync is 302 bytes, and a noisy line carried 625 a second when calm and 1,463 when busy. The queue overflowed, and repairs kept it full. The forwarder now counts what clocks and control send.
- **The same backfill came up to eight times.** Each join at a router can bring the answer again from upstream, and every copy went to all who waited, ahead of later frames. A narrow link is now given only what is new to the router.
- **The node asked for what was on its way.** It took a plane that came in order for dead, and a few milliseconds in the line's queue for loss.

Four stations, each with one line down or congested, for 30 s, with 24 takes. Seed 1.

| | Frames marked | Takes failed |
|---|---|---|
| before | 137 | 9 |
| clocks are counted, and a plane that comes in order is waited for | 40 | 6 |
| and no copies, a join's first frames go abreast, and 20 ms of patience | 0 | 0 |

The drill `one-good-line` is a smaller plant of the same kind. On seeds 1 to 3 it had 109 marked frames and 16 failed takes, and now has none.
On seeds 4 to 8 it has 3 marked frames in 60,000, and 2 failed takes in 120, both single. The two cases that were traced were bursts of loss on the only line, within a round trip of a cut.

Two ideas were wrong:

- **Waiting for any plane that comes in order.** A congested one stays half a second behind, so the good line's losses were never asked for. It now counts only while it is in time.
- **Calling a flow secure with a lead of the last link's round trip**, and not the whole path's. Salvos' medians fell by up to 40 ms, but four seeds marked 14 frames in place of 2.

### Testimony that fed itself

Thirty seconds of the whole drill had not finished after 46 minutes. The fault was the product's. Each burst of loss on a station's line was told to the whole plant as a testimony, and each process resent all that it held after a loss.
With 600 lines that came to 22 Mbit/s on each, which caused more loss, and thousands of records that every wake-up searched.

A link that is too noisy to show a step now tells of no outage, and outages within one silence are told as two at most. While a process holds over 128 testimonies, those that tell only of silence are not repeated quickly, or resent, over a link under 100 Mbit/s. The first version held back word of a blind link too, which could have let a stepped site play as `proven`. The figures here are of that version.
As jitter sets in on all lines at once, a line now carries up to 7 Mbit/s of clock messages for 2 s, and then 3.

The drill now finishes, but not in a few minutes: 15 of its 60 seconds, with the start and the end, took 11 minutes of one core on a busy machine. Its profile is flat, with no function over 6%.
Every datagram of 600 lines is simulated alone, and about half of them are the clocks', on links too noisy to confirm anything. Asking less often there would help both the lines and the simulator.

| All 300 stations, for 15 s, seed 1 | Measured | Limit |
|---|---|---|
| big salvos split or failed | 0 of 3, in 221, 359 and 585 ms | 2% |
| single takes failed | 1 of 75 | |
| frames over the floor | 3.5 at the median, and 27 at worst, apart from the one that failed | 8 at p99 |
| clean frames | 99.83%: 793 late and 6 marked, of 472,500 | 99.99% |

Three salvos cannot show a share of 2%. This run lacked the rule for a congested plane that is late, above. One station with a congested line had 462 of the late frames. That was not traced, and a plant of four did not repeat it.
The judge also found 88 outputs that did not show both planes 4 s after the weather had ended.

### What stands in the way

With 30 stations, four of them on one good line, and a salvo every 2 s, seed 1 was 99.92% clean, 2 of 15 salvos failed, and the rest took 321 ms at the median. The floor was up to 56 ms.

- **Clean frames.** Of 83 lost frames, 78 were late because their host paused, and 5 were marked. A node writes far ahead only after two such pauses. To do so from the start would add up to 30 ms to every take.
- **Failed salvos.** A line of 20 Mbit/s carries 9.2 of programme and about 3.5 of clocks, so a joining feed of 4.6 comes about 1.5 times as fast as it plays. An armed salvo waits for a round trip's lead, 125 ms here, and gives up after 300 ms.
  The frames before the cut are never played, so a join that started at the likely frame would be ready almost at once. That needs the salvo protocol to say which frame.
- **Eight frames over the floor.** An armed salvo crosses the longest line three times, which is about 195 ms from the far hub, where the floor counts one crossing. That and the wait for a frame use up the eight.

## A full lossy link

Live media took 206 Mbit/s on the link of `salvos-on-a-full-lossy-link`, which admits 156. Media that is passed on as it comes has a packet of sound between every two of picture, and each was padded to a whole datagram.
The packer now lets large packets go ahead of a datagram that is mostly empty, and the same ten sources take 149. The simulated link has no queue, so that changed no frame there.

On a link that is seven eighths booked, a repair is also answered once in a round trip, and before backfill. Each cell has split salvos and marked frames, over seeds 1 to 4.

| | 150 Mbit/s | 156 Mbit/s |
|---|---|---|
| before | 21; 835 | 18; 447 |
| repairs go once, and first | 13; 270 | 13; 458 |
| and no padding | 11; 237 | 17; 535 |

That is still [worse than 0.8.0](time-to-mend.md#beside-arming). The frames are lost just after cuts, while live media leaves about 7 Mbit/s for backfill and repairs together.
