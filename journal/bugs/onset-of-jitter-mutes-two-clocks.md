# Jitter that sets in on both planes mutes six frames (open)

Found by the seeded search (881200001123). 0.8.0 has it too. Nothing plays out of step.

**How it showed.** `P6 lost_frames`: six frames of each two-clock route were `marked_clock_unconfirmed`, 0.4 to 1.7 s after 19 us of jitter began on both planes' links to a venue 147 ms away.

**Cause,** as far as it was traced. The links had been quiet, so `LinkFilter` allowed 3 us, and took over 1.5 s to call them blunt. Meanwhile `StepDetector` broke off every few milliseconds,
mostly for a run of unexplained crossings or for a blip within what it took for a reroute. A slip was testified too, so playout suspected the venue's clocks, and wanted a firm confirmation.
For about a link offset it had none. A real step in that noise would have to be muted, and nothing yet tells the two apart so soon.

**Wrong guesses.** That the seed's two reroutes or its clock step had a part: the jitter alone fails 37 of 100 seeds, and 39 on 0.8.0. With all its faults the drill fails 30 of seeds 1 to 60 against 12 on 0.8.0,
which looked like a regression. But of the next 100 it fails 40 against 44.

**Not fixed.** It would take another rule in the step detector, and the result is a marked mute.

**Test.** `drills.KnownIssue.seed-881200001123` is expected to fail.
