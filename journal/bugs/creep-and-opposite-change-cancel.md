# A creep and an opposite change passed for no change

Found by a model that tested the clocks on real processes and had written none of them. The two mixes of faults were found by a seeded test.

| How it showed | Cause |
|---|---|
| One way of a link crept by 60 us, and the other suddenly changed by the opposite. Sound played 60 us out, as `proven`, for good. | A creep bends the link's measured rate, so its way was not measured. It was guessed to be the way that changed suddenly. |
| Overlapping delays played 7 frames misaligned. | Both ways had grown, and the shorter fell while the link was being measured afresh. The fall was guessed to be in the longer, which made them seem equal. |
| A queue that moved to the other way in a cut of over 2 s muted for good. | The line from before such a cut was thrown away, so the move was not noted. |

**Fix.** `Course` keeps the oscillators' line from when the path was last at rest, and sets each way's least delays against it, whatever the link's filter makes of them.
Where that contradicts [the account](../link-symmetry.md) by more than wander could, the bound takes the worse at once, and the account is corrected when the path is at rest again.
It says nothing after both ways have moved unalike at one moment, which may be a step, or have parted at a steady round trip, which is a change of rate.
An unseen fall of two grown ways is no longer guessed, and a move in a long cut is noted.

**What it must not do.** It never excuses growth that both ways share, which [once played misaligned](creep-excuse-plays-misaligned.md).

| Simulated runs on one link | Misaligned before | After | Muted for good before | After |
|---|---|---|---|---|
| changes of 48 us to 1.8 ms that are sudden, creep for up to 12 s, or come in a cut | 19 of 60 | 0 of 800 | at least 3 of 60 | 0 of 800 |
| overlapping delays and cuts | 1 of 400 | 0 of 1,200 | 1 of 400 | 0 of 1,200 |

The first row's "before" is with the course switched off. One of the 1,200 had a single frame muted, seconds after its last fault.

**What failed.** At first any sign of a step of 3 us ended the course. In 5 us of jitter that happened all the time, and 7 of 60 runs still misaligned. Such a sign now only adds to the error, up to 8 us.
A line was also not replaced for 3 s after a step, and 4 of 60 runs misaligned in that time.

**What is left.** A creep that is as slow as wander [has a twin](../unmeasurable.md#two-histories). A change during a restart, a step or jitter has [its own page](unseen-change-and-its-opposite.md).

**Tests.** `Symmetry.ACreepAndAnOpposite`, `DrawnCreeps`, `AnUnseenFall`, `AQueueThatMovesToTheOtherWayInALongCut` and `LimitACreep`.
