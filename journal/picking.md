# Committing at once, and picking the frame late

## The problem

On 44 real machines a big salvo cut [103 ms after its last node was ready](where-the-time-goes.md#phases): 8 for the answer, 6 to plan again, 27 for the entry, and 61 of margin and waiting for a frame.
[Arming](arming.md) kept it out of the log until then, so the commit came last, and later takes for its destinations queued behind it. A single take had all it needed 60 ms before its frame.

## The options

Only a node can say that it is ready, and only one frame may come of what they all say.

| Design | Verdict |
|---|---|
| **The leader picks, and every replica carries both messages** | Chosen. It reads the clock after the last answer, so an answer that is held up delays the cut and cannot spoil it. A slow leader still delays it. |
| The frame is a function of the nodes' offers | Any replica could then pick. But the last offer is the likeliest to be held up, and its frame has then passed. Its timing was tried ([the patch](../experiments/picking)), and failed twice as often at the same speed. |
| Each replica picks, and nodes obey the earliest | Not built. Picks would differ, and only the nodes' reports could give the frame. |
| A take with no pick waits, and is rescheduled | Built first, since every cut is then on a frame that the log can know. It breaks P5, so a take now cuts on its bound, and its node's report gives the record that frame. |
| **A salvo on one node is picked by that node** | Chosen. It needs no margin, and waits to see the frame whole. |

A forecast is still quicker on a calm plant, where a pick would add a round trip. So a salvo is open only in doubt, or where its margins cost a frame and 8 ms more than a pick.
Arming remains for what may have to be refused whole.

## Figures

All are simulated, with the weather of `slow-spells` and four salvos of 60 routes a second, for 40 s each of seeds 3 and 4. Each cell has both seeds, so shares under 2% are rough.
"Ready to cut" is the median for the big salvos that were picked, by a probe that was not kept.

| | Big salvos failed, of 158; median, ms | Ready to cut | Small salvos' median | Singles' median |
|---|---|---|---|---|
| arming and forecasts | 51, 0; 111, 95 | not probed | 87, 74 | 56, 36 |
| picks, never put off | 8, 6; 63, 63 | 31 | 57, 55 | 37, 34 |
| put off a frame if that spares 3% a miss | 1, 2; 74, 77 | 43 | 59, 57 | 37, 35 |
| if it spares 1% | 0, 1; 79, 80 | 51 | 63, 62 | 37, 34 |
| 3%, by the offers' times | 4, 2; 76, 76 | 44 | 57, 57 | 37, 34 |
| by the plant file's worst delays, not the measured ones: never put off | 4, 1; 66, 67 | 35 | 58, 56 | 37, 34 |
| the same, at 4% | 1, 2; 69, 72 | 40 | 58, 56 | 36, 35 |
| the same, at 1% | 0, 1; 77, 79 | 47 | 60, 60 | 36, 35 |

The first row's seed 3 lost 145,000 frames, against about 200 in every other run. That was not traced, and should not be counted as arming's cost.
On seeds 1 and 2, for 20 s with half as many salvos, arming's medians were 87 and 67 ms, and the last row's 74 and 65. The run by offers on seed 3 also ended with protection not restored.

## Cutting the margin

[On 44 machines](where-the-time-goes-2.md) the cut came 82 ms after the last node was ready. The pick's entry now says when it was made and what set its frame, and so do `fabric why --salvo` and `bench/across.py`.
These runs are `slow-spells` with its three starved hosts losing 35% of their time in stalls of up to 60 ms, and four salvos of 60 routes a second, for 20 s each of seeds 3 and 4.
**The old rule gave 48 ms there, so the simulator does not reproduce the 82.**

| Margin | Ready to cut: median, ms | Big salvos failed, of 80; median, ms |
|---|---|---|
| up to two frames, if each spares 3% a miss | 48, 49 | 0, 1; 82, 84 |
| **one frame, and only for nodes with under 8 ms in hand** | 38, not read | 2, 7; 74, 77 |
| [the same, counting the follower's margin as in hand](../experiments/picking) | 32, 30 | 4, 11; 69, 65 |

The last two rows also stop taking one slow entry and one slow answer for distance, at a node where such hold-ups are common. The middle one had the ten round trips that are among the wrong guesses, as had the last.

The last row's 31 ms are 5 for the last answer, 6.5 for the pick's way, 8 for a follower's copy in case the leader fails between two nodes, and 10 to the next frame. So that is the least that keeps a salvo whole through a leader's failure.
**Each 8 ms saved fails about 4% more of the salvos here.** The judge counted none of those as away from slow nodes, but nearly every host in this weather is slow at times. The middle row is a compromise until real machines have measured that share.

## Two false answers

The first build passed every simulated test, and was taken out again for a while. Salvos were open only when a node was in doubt, which the tests seldom arranged beside other faults.
[The independent check](../docs/building.md#the-independent-check) then met a starved host, and [44 machines](where-the-time-goes-2.md) gave the first of these some hundreds of times. The judge had been loosened to follow the design, and charged neither.

**A route that a later take had taken over was answered `accepted`.** Only its node's report, later, made it `replaced`.

| Option | Verdict |
|---|---|
| Wait for the node's report | Nearly every big salvo has such a route, so nearly every answer would wait 100 ms more. |
| Read `replaced` off the timeline when answering | If the later take is then cancelled, the route plays after all, and the answer was false. |
| Replace it in the later take's entry | The node may lack that entry, and cut on the pick or the bound. |
| **Replace it in the log once both frames are known** | Chosen. The node has said that it holds the later take. |

Three rules make that true, and `models/takeover.pml` fails without each. A later salvo is not picked for a sooner frame once the earlier has its own. The earlier one's pick repeats the later one's, which may have been lost.
A take that a later open one covers does not cut on its bound. After a change of leader the first rule cannot be known to hold, so the answer waits for the later salvo too.

**A route's frame could be before its salvo's.** A take that was passed was moved to the later one's frame. It now gets only its place, and keeps its frame, as a rescheduled take does.
And a leader that did not hear a node logged the bound, though that node might hold a pick. The salvo now gets the soonest frame that could have been picked, and its routes are `renamed` to the bound.
A node no longer picks for itself behind an open salvo, since an unheard pick would then change the order.

`pick_frames` makes every salvo open. The search draws it from seed 3,000,000,000,000 on, with takes that pass a waiting salvo, and the independent check has `--pick-frames`.

## Twenty wrong answers in 12,000 seeds

The search from seed 1,799,595,580,000,000 gave these, all with `pick_frames`. One of each kind or more is kept in `tests/drills/found/`.

| Seeds | Cause | Fix |
|---|---|---|
| 7 `not_linearizable` | A pick for the very instant of a later cue was put after it, and won. | No cue lies between a pick and its bound. |
| 1 `withdrawn_fired` | A node missed the pick, and cut on the bound, after a cue that the log had behind it. | The same. Takes then need not carry cues' instants. |
| 5 `lost_change`, 2 `not_linearizable` | A passed take was answered `accepted` for a frame after the later take's, since its node was not heard, or that take had been rescheduled. | It is replaced whenever its salvo's frame is after the later take's place. |
| 2 `withdrawn_renamed` | An open take was withdrawn, so its salvo was answered with the bound. The pick then changed that. | It is withdrawn only once it has its frame. |
| 2 `withdrawn_renamed` | The judge took the bound for a new frame, once the sooner pick was known. | The judge. |
| 1 `unnamed_cut` | A lone node picked, cut and died before a leader heard it. | Its journal keeps the frame. |

A salvo with a cue between its forecast and its bound is now armed or forecast. What that costs in time was not measured.

The search meets these too seldom to show that they are gone, so [a denser draw](../experiments/picking/crowded.py) puts four crowds of takes, cues, stalls and failovers in each run.
Before these fixes 16 of its first 100 seeds failed, some by a cause in arming. After them 1 of its first 1,200 did, by a fault of the judge, which looked for a picked cut on its bound.

Three first fixes were wrong or needless.

- **Having a node that is not ready promise a new leader that it holds no pick.** It mended every seed, but not a node that is dead. The salvo's date is already a bound on any pick, so no promise is needed.
- **Making a cue wait for a new leader's pick.** With a stalled node it waited until its frame had passed. It now closes that salvo when it has no more time.
- **Reading the pick from the journal's timeline.** The entry that closes the take overwrites it there, up to 0.2 s before the cut is settled.

## What stands in the way

- **The hosts' networks stand still.** A pick must reach 18 machines, and a miss at any one fails the salvo.
  [Holding the frame](../experiments/picking) while the network is silent turns a split into a late cut. But that fails the take too, and a node that is really cut off then loses whole frames, against P6.
- **Frames that are written already.** A node that stalls writes 30 to 40 ms ahead, and a hint stops only the later ones. A reader may have them, so they cannot be written again. This set the frame of 3 big salvos in 78.
- **A calm plant** gains nothing by a pick, which adds a round trip to a forecast whose margins are about as long.

## Wrong guesses

- **That measured round trips would beat the plant file's.** They only move along the same curve. They are kept, since a file may overstate its delays by any amount.
- **That the leader could give up on every node just before the bound.** A lone node 150 ms away had picked, and its word was still on the way.
- **That a pick changes only a frame.** It also changes the order. With every take forced open, the seeded search found a cue passed on its own frame, a cue settled before the take that then went ahead of it, and a lost pick recorded as a cancel.
- **That a starved host's slow round trips passed for distance.** The least of ten, and not of three, changed nothing (38 ms). Printing the terms showed that over half of a pick's way is the follower's margin.
- **That hints and pushes should always go by both planes.** Several replicas send each already, on connections of their own. They are urgent only while a link loses packets or changes its delay. The gain is not measured.

## Limits

A lone node that picks while nobody hears it is answered with the bound, and its next report or its journal puts the record right. So it is for a node that misses the pick, and cuts on the bound.
With no leader a salvo cuts on its bound, and its answer is `unknown`.
[The known issues](../docs/known-issues.md) have the rest.

## An independent check

A model that wrote none of this ran [overlapping requests on real processes](twins.md#an-independent-check) with `pick_frames`, twice for 45 s, as leaders were stalled, killed and cut off, and nodes stalled and killed.
Of 1,587 salvos' 3,168 cuts, every one that was read was on the look-up's frame, and no first answer's frame changed. No cancel's answer was false.

`tests.independent --pick-frames --no-opening --seconds 40 --seed 71` broke nothing that must always hold. It missed one statement about timing: 3 of 731 takes that were cancelled at short notice fired.
Its reader fell behind 14,863 times on its four CPUs, so many frames went unread.

Without `pick_frames`, a lone node was stopped for 1 s over three salvos. It woke on the old source, and played it for 4 to 8 frames, some 0.7 s after the frame of the first answer, in every round.
The look-up then said `renamed` and gave the true frame, so P2 held. But the salvo was split: its other node had cut.

## The rules for faults and other requests

A forecast is in doubt for 5 to 60 s after a node has stalled or missed, a path has been late, or a link has lost packets or changed its delay.
A salvo on one node is picked by that node unless it follows another open one.

| Event | What happens |
|---|---|
| a node is cut off, or there is no leader | A node that hears no pick cuts on the bound. |
| a node is not ready | The salvo gets its bound, and [that node may be late](../docs/salvos.md#a-slow-node). |
| a new leader | It logs the pick that any node holds, and picks afresh only once all have promised to take none from an earlier leader (`models/pick.pml`). |
| a node that may hold a pick is not heard | The salvo gets the soonest frame that could have been picked, and its routes are `renamed` to the bound. The node's report then gives their true frames, from its journal if it has restarted. |
| a cue for a destination | None may lie between a pick and its bound, or a node that missed the pick would play them in another order (`models/open_cue.pml`). A new cue waits for the pick while it has time. After that the salvo follows it, or gets its bound if a pick may be out already. |
| a later take for a destination | It is open too, or else waits. If it sets all the same levels and is picked first, the log and the first answer have the earlier route as `replaced` (`models/takeover.pml`). |
| a cancel | It stops a salvo of several nodes that has no pick yet. Any other is *closing*, and is withdrawn only once it has its frame. |

A salvo is never open if it names its frame, changes a setting, has a third-party destination, wakes an input, forces an absent source, must wait for room to fetch, or has a cue between its forecast and its bound.

## Further details

`fabric why --salvo` says what set an open salvo's frame: the pick's `way` to a node, frames already `written`, the `order` of takes, `hold_ups` on the network, the `bound`, or a lone `node`.
