# Slight loss muted two-clock sound every few seconds

Found when `drills.router-loss` failed after an unrelated change. 0.6.0 does the same, and that drill had passed by chance.

**How it showed.** With 1% loss on every link, a route on one plane was muted for 3 or 4 frames about every 15 s.

**Cause.** A source crosses each link about every 7 ms, so one lost Sync leaves a gap of over 8 ms. One each way, or one beside a late message, rightly voids the link.

**Fix.** For 10 s after a single lost Sync, a source crosses all of its links at every beat. That gives more evidence, and changes no rule.

| At 1% loss | Frames muted in 200 s, for each seed | Runs of 30 s on two planes with a mute, of 100 |
|---|---|---|
| before | 61, 78 | 93 |
| only the lossy link at every beat | 0, 6, 0 | 13 |
| every lossy link between sources | | 16 |
| **all of that source's links** | 0, 7, 6 | 14 |

The last three do not differ. The first two of them failed `TwoPlanes.LossOnEveryLinkMutesNothing`, which has one seed, and that decided it. So a test with ten seeds now stands beside it.

**Open.** The first loss, and several in a row, still leave such a gap. `drills.KnownIssue.one-lossy-plane` is expected to fail.

**Tests.** `LossOnEveryLink.SeldomMutesWhateverTheSeed`.

**Still open on two planes.** With 1% loss on every link, 17 of 100 seeds mute 2 or 4 pairs of frames in 30 s. No further fix was tried. `LossOnEveryLink.KnownIssueMutesWithSomeSeeds` is expected to fail.
