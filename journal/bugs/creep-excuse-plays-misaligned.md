# The excuse for a creeping delay played misaligned audio as proven

Found by a model that tested the [attempt on creeping delays](creeping-delay-mutes-for-good.md) and had written none of it. No release had it.

**How it showed.** A link crept 30 us both ways, came back, and later gained 60 us in one direction: every frame played 30 us out, with a bound of 9.5 us.
And one direction crept 80 us in 10 s while the far oscillator ran 4 ppm slow: 40 us out, with a bound of 7 us.

**Cause.** A round trip that had once been excused stayed excused, whatever path had it later. And an offset that kept its course was taken for proof of symmetry, though a change of rate can cancel a creep.

**Fix.** The excuse is gone. Forgetting it in time would have mended only the first case.

**Cost.** A creep alike both ways mutes again.

**Guessed wrongly.** That the wander limit could carry this proof. With links up, a faster change of rate is promised to be followed.

**Tests.** `Creep.ThatHasGoneExcusesNoLaterDelayInOneDirection`, `Creep.InOneDirectionIsNotHiddenByAChangeOfRate`.
