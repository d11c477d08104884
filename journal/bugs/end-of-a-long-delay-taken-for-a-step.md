# The end of a long delay was taken for a step of the root

Seen in long simulated runs by a model that tested the product and had written none of it, as frames that were marked with no excuse.

**How it showed.** One venue's link was 250 ms longer for 2 s. About once in 120 times, as that ended, another venue's two-clock audio on the same plane was muted for 28 frames.

**Cause.** The messages that the link held came at once, with corrections that dated them earlier and earlier. A link concludes after disagreeing for 100 ms, and that span was taken without its sign, so
it concluded at once. No other link had agreed since, so the router took the change for its own step, and gave up the time.

**Fix.** The span must run forward. **Cost.** None.

**Test.** `drills.long-delay-ends` failed on 3 seeds of 12, its own among them, and now on none.

**Not repeated.** The same runs had marks under repeated clumps of a few milliseconds, and with far, lossy venues. 120 spells of 3 ms clumps on a route with one plane, and 9 minutes of 1% to 5% loss on links
of 280 ms, marked no frame for its clocks.
