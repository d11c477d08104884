# A delay that creeps alike both ways mutes two-clock audio for good

Found by a model that tested the media path and had written none of it. It is **open**, and no fix is possible: one was tried and taken out again.

**How it shows.** A link gains 1 us each way, 30 times, half a second apart. The bound stays at 32 us until the link is [measured afresh](../../docs/clocks.md#a-links-first-round-trip).

**Cause.** Only a change beyond the link's tolerance is compared in its two directions. Smaller ones add up as possible asymmetry.

**The attempt.** Growth in one direction moves the measured offset by half as much. So a link kept its best estimate from before, with its rate, and counted only as much asymmetry as
its distance from that course allowed. That left 10 us in the bound, but it [played misaligned audio as proven](creep-excuse-plays-misaligned.md).

**Why no rule is sound.** Take two plants. In the first, the link gains c(t) each way. In the second it gains 2c(t) outward and nothing inward, while every oscillator beyond it falls behind by c(t).

| Message | First plant | Second plant |
|---|---|---|
| outward: arrival stamp less departure stamp | grows by c | grows by 2c - c |
| inward | grows by c | grows by 0 + c |
| between two clocks beyond the link | unchanged | unchanged |

Every stamp, and so every message, is the same in both, for all time. A clock that plays in the first therefore plays in the second, where it is out by c. With 30 us that is over a sample.
The second plant is within what is promised: a change of rate is to be followed, and over two minutes even the stated wander of 10 ppb/s makes 30 us. So both are muted.

**Other evidence.** A second path that has not crept tells the two apart. It is used already, since each clock takes the narrowest interval on offer, and the audio plays. If every path creeps, the same
argument holds for all of them at once. Media crosses the same link, and its times are read by the same oscillators. Only a host clock is independent of both.

**Tests.** `Creep.KnownIssueAlikeBothWaysMutes` and `Creep.KnownIssueThatIsSlowerThanWanderMutes` are expected to fail. `Creep.InOneDirectionStaysWithinTheBound` holds the other side, and `Creep.OnOnePathOfTwoCostsNothing` the second path.
