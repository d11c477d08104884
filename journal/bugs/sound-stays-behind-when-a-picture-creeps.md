# Sound played up to 1 ms out when a picture's phase crept, and black outlasted a faster creep

Found by a model that tested foreign inputs on real processes, and had written none of it.

| How it showed | Cause | Fix |
|---|---|---|
| A picture crept 0.6 ms at 100 ppm, and 210 of 226 frames played up to 29 samples out, unmarked | Anything under 1 ms passed for a sender's rounding | Only uneven timestamps get that allowance. [Sound follows a creep](../sound-follows-a-creep.md), and is marked beside any picture that is off its phase |
| The picture was still black 12 s after a creep of 15 ms in 6 s | The two rates were averaged as if they were one rounded rate, and the mean passed for one in a thousand slow | Periods that stay even for longer than rounding allows are timed afresh |
| Found while fixing the first: if the sound's timestamps crept too, the two parted without limit, by 96 samples in a minute at 50 ppm | The picture's creep was believed, and the sound's was taken off as steps | A tiny step of sound that matches its picture's creep is believed, which marks one more frame. That left it up to 3 samples out, [until later](free-running-camera-loses-lip-sync.md) |
| Found by another such model after the first fix: 5 us of noise in a steady picture's timestamps broke its sound about 40 times in 625 frames, unmarked | The phase chased each timestamp | Timestamps that go to and fro are followed by their mean |
| A locked picture moved 0.2 ms while its path was briefly faster by as much, and the sound stayed out | The move was taken for a step of the timestamps, once and for all | Such a verdict is reviewed for 3 s, unless the sound stepped too. Until it is overturned, about a second, the sound still plays out of step |

**Cost.** A move or a step of a picture by 1 ms or less marks its sound and data for half a second.

**What failed.** Waiting three frames before following a creep left the sound two samples out. Giving an off-phase spare no rank let sound
that its rank had kept apart play beside it.

**Left open, since the packets are the same either way.**

- A picture's timestamps step by 0.2 ms as its path slows by 0.2 ms; or it is captured 0.2 ms later. The timestamps are believed (`Phase.KnownIssue`).
- One timestamp is 100 us out; or that picture was captured so. The frame's sound is muted, which 0.7.0 did not do (`Phase.KnownIssueALone`).
- Two streams with no RTCP have random timestamps that lie 90 ms apart; or they are from one clock, and the picture takes 90 ms longer to come.
  Muting the first would mute every camera under a free-running grandmaster (`LipSync.KnownIssue`).

`Phase.Limit` and `LipSync.Limit` build both histories of the first and last, and compare every header and time of arrival.

**Tests.** `creep_test.cpp`, `Phase.OfALockedPictureThatMovesByLessThanTheJitterIsFollowed` and `HandOver.KeepsLipSyncWhileThePhaseCreeps`.
