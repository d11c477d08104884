# What 1,200 more seeds of the clocks showed

Found by the seeded search, once the judge excused no lasting mute while one plane is sound. Part of it is **open**.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A venue stepped by 57 us behind 38 us of jitter. Just after the jitter, two frames played 21 us apart. | The step was within the noisy link's tolerance. One end kept its best message out from before it, and took its best in from after, so its line was out by half the step, with a narrow bound. The other end was measured afresh, and confirmed. | What those two make less than the round trip counts toward the bound. In noise that round trip is held for 3 s, since a block from across the step could replace it. | `drills.seed-32000005607`, `Jitter.ThatEndsJustAfterAStep` |
| One plane had a fault, and 2 to 16 frames were muted. | The other had a gap of over 8 ms, from one noisy message or late wake-up. | [Every beat](../every-beat.md) makes that rarer. | `drills.KnownIssue.seed-32000001707` still fails |
| After a far venue's blip in a cut, `both` did not come back. | The blip showed in one way alone, just as the link's course was audited, and was entered as a change of path for good. | No audit is made while the latest look is off the resting round trip. | `drills.seed-611000001791` |
| A long link was rerouted in slight jitter, and stayed muted. | The new path was judged by the least of four exchanges, 12 us too long. The later fall counted as asymmetry. | It takes four that are near the least, or 0.1 s of them. | `drills.seed-611000000735` |
| A clock stepped 17 ms after an equal reroute, and stayed muted. | The two were entered together, as one way's growth. | If each way first moved alike, that is the change of path. | `Symmetry.AStepJustAfterAnEqualReroute` |
| Both uplinks were rerouted just as 10 us of jitter began, and stayed muted. The fix above caused this. | Two messages each way were then 8 us late, which was entered as a second reroute. Its end was too small to be entered, and counted as asymmetry. | Unless there is a step, each way must have moved by over 12 us. | `drills.seed-611000003555` |

**Open.** On a long link, noise in the sound plane that is as large as the other's slip is not cleared for a round trip, which we take to be why some frames are still muted (`drills.KnownIssue.seed-611000000159`).
Seeds 915000000359 and 915000002261 look the same: 15 and 3 frames, under about 57 us of jitter in one plane of a long link. Both pass without that jitter.
A step at the very moment of an equal reroute has the stamps of one way's growth (`Symmetry.KnownIssueAStep`).
One later seed, 903000000586, is [another bug](venue-power-cut-mutes-until-the-root-returns.md).
