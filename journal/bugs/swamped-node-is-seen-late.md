# A starved node took over a second to say that it was swamped

Found by the drill `starved-node`, which failed after an unrelated change. On the released build it fails with three of the seeds 1 to 6.

**How it showed.** A node that had skipped frames for 1.2 s was still given a take, which then failed.

**Cause.** A turn that was 200 ms late counted as one of 100 ms. After each skip the node is on time for a few turns, and those paid the debt off five
times as fast as late ones ran it up.

**Fix.** A turn counts for up to 250 ms, and while the node is overloaded its punctual turns pay at twice the rate, as for the other alarms. One pause still sets off nothing.

**Tests.** `Gauge.TheTurnsOnTimeAfterEachSkipDoNotHideThatItIsSwamped`, and the drill, unchanged.
