# A second step of timestamps on two legs shifted lip sync

Found on real processes by a model that tested [the last fix](step-on-one-leg-shifts-lip-sync.md) and had written none of it. Each left sound 10 to 40 ms out for good, unmarked, or nothing playing once a leg stopped.

| How it showed | Cause | Fix | Test in `edge_test`, `Legs.` |
|---|---|---|---|
| One leg stepped, long after both had stepped 37 s forward, or after one far-ahead packet. | A leg's last break was noted by its timestamp, so it lay in the future and the leg never counted as even. | It is noted by its arrival. | `AStepOfOneLongAfter*` |
| Both stepped, after one had stepped alone. | The later leg was given the other's whole offset, with the old step. | Each leg keeps how far apart it is, and takes only the new step. A hand-over carries that. | `AStepOfBothAfter*`, `HandOver.KeepsLegsApart*` |
| Both stepped by just what one had stepped. The last fix made this one. | One leg seemed to catch up, which counted as a break, so it was given the other's step as well. | A step of known size is no break. | `AStepOfBothByJust*` |
| The first leg stepped, 3 s after its pictures had stepped by 10 ms. | A step of under half a frame was taken off both legs, or neither. One was then off the grid for good, and never counted as even. | It is taken off the leg that made it. | `AStepOfOneAfterASmallStep*`, `AnInterlacedFirstOnTrial*` |

We drew 4,000 runs of one to three steps and outages, on either leg or both, and counted those with over five wrong frames.

| Runs | Before | After |
|---|---|---|
| 2,000 with events 2.4 s apart | 133 | 4 |
| 1,000 with steps of both legs, often close together and with loss | 102 | 101 |
| 1,000 with any events, likewise | 146 | 40 |

**Wrong guesses.** The finder read the last fault as a step that was never taken off. With the legs kept apart, the rule that close steps of picture and sound are one clock's then moved the sound wrongly, above all on locked inputs.
It is now not applied to legs that have stepped apart.

**Cost.** 17 runs, all of the last kind, ended worse than before.

**Still open.** Both are older, need only one leg, and have a `Steps.KnownIssue` test that is expected to fail. We made no attempt on either: each comes from that same rule, which rightly repairs a step that was measured badly during loss.

- Unlike steps within a second are taken for one step, and the sound is moved by their difference.
- On a locked input the rule compares all the steps so far, so a step of both levels brings back an earlier step of one. Those are the four runs above.

**A bug that this fix made.** A model that tested it, and had written none of it, moved the capture phase of an interlaced input's two devices by 11 to 19 ms, the second leg's first, with true timestamps.
Lip sync was then that far out for good, unmarked. The second leg's move was taken for a step of timestamps without a look at its arrival, and the first's then seemed to catch up.
A lone step is now taken off only if the pictures still come when they used to. The test is `Legs.ANewPhaseOfTheSecondAndThenTheFirst*`.

The other order is an older bug, and still shifts lip sync: `Legs.KnownIssueANewPhaseOfTheFirst*`. By the code, the first leg's move passes for a step because the second still brings pictures on the grid that seem alike. We made no attempt on it.

[Merging legs](../merged-legs.md) has since fixed what is open here, or shown that it cannot be measured.
