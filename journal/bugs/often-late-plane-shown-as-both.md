# `both` on a plane that alone would be `degraded`

Found by a model that tested the fixes of protection, repair, sheets and the console and had written none of the code.

**How it showed.** Blue jittered by 37 ms. Status said `both`, and with red dead 3% of frames were lost.

**Cause.** Late frames over half a second apart were each forgiven as one late wake-up. An older test asked for just that, of ten of them 0.7 s apart.

**Fix.** Frames that only the other plane saved are counted as lost frames are for `degraded`. The plane is then unproved for 3 s. A path that was
moving is let off.

**What failed.** Word that is late for 100 ms first counted as a late plane. About one clock seed in 1,000 then showed `single` with no fault: on a
long link, three noisy messages hold word back for a round trip. That is one event, so word is given 1 s, and its runs must be
under 3 s apart.

**Tests.** `diagnosis.TruthfulStatus.LateWakeUpsThatWouldLeaveAPlaneDegradedAre`, and the search's theme `late-plane`, which fails on a third of its
seeds with 0.5.0.
