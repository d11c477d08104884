# A delay that creeps alike both ways mutes two-clock audio for good

Found by a model that tested the media path and had written none of it. It is **open**: a fix was tried and taken out again.

**How it shows.** A link gains 1 us each way, 30 times, half a second apart. The bound stays at 32 us until the link is [measured afresh](../../docs/clocks.md#a-links-first-round-trip).

**Cause.** Only a change beyond the link's tolerance is compared in its two directions. Smaller ones add up as possible asymmetry.

**The attempt.** Growth in one direction moves the measured offset by half as much. So a link kept its best estimate from before, with its rate, and counted only as much asymmetry as
its distance from that course allowed. That left 10 us in the bound, but it [played misaligned audio as proven](creep-excuse-plays-misaligned.md).

**Why no rule is sound.** A path that grows alike both ways gives exactly the stamps of one that grows in one direction while an oscillator changes its rate.
The second is misaligned, so both are muted. Past about 15 s, wander within the stated limit is enough for that.

**Tests.** `Creep.KnownIssueAlikeBothWaysMutes` and `Creep.KnownIssueThatIsSlowerThanWanderMutes` are expected to fail. `Creep.InOneDirectionStaysWithinTheBound` holds the other side.
