# Committing at once, and picking the frame late

**This design is built, and set aside.** Commit 1aabfd84 has it, and 39bf6153 the changes after its review. [Why it is not in the product](#why-it-is-set-aside) is at the end.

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
| **put off a frame if that spares 3% a miss** | 1, 2; 74, 77 | 43 | 59, 57 | 37, 35 |
| if it spares 1% | 0, 1; 79, 80 | 51 | 63, 62 | 37, 34 |
| 3%, by the offers' times | 4, 2; 76, 76 | 44 | 57, 57 | 37, 34 |
| by the plant file's worst delays, not the measured ones: never put off | 4, 1; 66, 67 | 35 | 58, 56 | 37, 34 |
| the same, at 4% | 1, 2; 69, 72 | 40 | 58, 56 | 36, 35 |
| the same, at 1% | 0, 1; 77, 79 | 47 | 60, 60 | 36, 35 |

The first row's seed 3 lost 145,000 frames, against about 200 in every other run. That was not traced, and should not be counted as arming's cost.
On seeds 1 and 2, for 20 s with half as many salvos, arming's medians were 87 and 67 ms, and the last row's 74 and 65. The run by offers on seed 3 also ended with protection not restored.

## What stands in the way

- **The hosts' networks stand still.** A pick must reach 18 machines, and a miss at any one fails the salvo. No row has both 30 ms and 1%.
  A node that has said that it is ready, and then hears nothing at all, could hold its frame as it does after a stall. That would make such a miss a late frame. It is not built.
- **Frames that are written already.** A node that stalls writes 30 to 40 ms ahead, and a hint stops only the later ones. A lone node's take has no margin at all, and still cuts 30 ms after it is ready.
  So singles gained only in the tail here, where their forecasts were already near that.

## Wrong guesses

- **That measured round trips would beat the plant file's.** They only move along the same curve. They are kept, since a file may overstate its delays by any amount.
- **That the leader could give up on every node just before the bound.** A lone node 150 ms away had picked, and its word was still on the way.
- **That a pick changes only a frame.** It also changes the order. With every take forced open, the seeded search found a cue passed on its own frame, a cue settled before the take that then went ahead of it, and a lost pick recorded as a cancel.
- **That a late word of a pick need only correct the record.** With a cue between the pick and the bound, the log had the two in the wrong order, and put the earlier take back on air. The leader now reorders them.

## Limits

A lone node that picks while nobody hears it is answered with the bound, and its next report puts the record right. If it dies first, the record says `resumed`, and the true frame is lost.
So it is for a node that misses the pick, cuts on the bound, and dies before it is heard.
With no leader a salvo cuts on its bound, and its answer is `unknown`.

## Why it is set aside

Every simulated test passed with it. But salvos are open only when a node is in doubt, which the simulated tests seldom arrange beside other faults. [The independent check](../docs/building.md#the-independent-check) then met a host
that withheld two fifths of its CPU time for 15 s, and found two promises broken at 1aabfd84.

| Broken | What the record shows |
|---|---|
| P1, a confirmed read shows every acknowledged change: 58 readings | An open take was answered `accepted`, with a frame, 0.3 s after it was sent. A later take had taken its destination over meanwhile, on an earlier frame. Only a later look-up said `replaced`. |
| P2, a route's frame is the first due from its salvo's: 22 answers | All five that were printed are look-ups of salvos in a surge. They were not traced. A route that its node picked can have an earlier frame than its salvo, which 0.8.0's manual does not allow. |

A reader also found that a cut-off node did not fire an open take that it held, against P5. The later commits fire it on its bound.

Leaving it in, off by default, would have fixed its entries in a stored format before the design is settled. To bring it back, the first answer must say `replaced`, the meaning of a route's frame
must be kept or changed openly, and the independent check must pass with every take forced open.
[On 44 machines](where-the-time-goes-2.md) the same false answer came some hundreds of times, and the judge charged none, so it needs a rule for that first.

Left to do besides: tell a client that its request is queued while the answer waits for its pick, and send hints and pushes as urgent messages.
