# A delay that crept alike both ways muted two-clock audio for good

Found by a model that tested the media path and had written none of it. It is fixed for a creep of up to about 15 s, and a slower one is **open**.

**How it showed.** A link gained 1 us each way, 30 times, half a second apart. The bound stayed at 32 us.

**Cause.** Only a change beyond the link's tolerance was ever compared in its two directions. Smaller ones added up as possible asymmetry.

**Fix.** Growth in one direction moves the measured offset by half as much. So a link keeps its best estimate from before, with its rate, and counts only as much asymmetry as
its distance from that course allows. The course is dropped at any sign of a step, at a sudden change, and after a second without measurement.

**Cost.** None in messages. The creep above leaves 10 us in the bound, where it left 30.

**What no fix can reach.** Two oscillators may wander by 20 ppb/s, which is 30 us in 55 s. A path that grows alike both ways that slowly gives exactly the stamps of one that grows in one
direction while an oscillator wanders. The second is misaligned, so both are muted. Have the link [measured afresh](../../docs/clocks.md#a-links-first-round-trip).

**Guessed wrongly.** The first version dropped the course whenever the link was measured afresh, which a creep causes every 2 s, and so gained nothing.

**Tests.** `Creep.AlikeBothWaysIsProvedByTheOscillatorsCourse`, and `Creep.InOneDirectionStaysWithinTheBound` for the other side. `Creep.KnownIssueThatIsSlowerThanWanderMutes` is expected to fail.
