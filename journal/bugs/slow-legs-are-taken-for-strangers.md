# A slow leg was taken for another sender

Found by a model that tested the fixes and had written none of them.

The fix that compares legs over a second made both faults.

| How it showed | Cause | Fix | Test in `edge_test` |
|---|---|---|---|
| A first leg 700 ms slow restarted the stream, which then slipped back. | It took over after 500 ms, and could be compared only after its lag. | With the second leg's SSRC, it waits for its first comparison, for up to a second and an input buffer. | `Legs.AFirstThatIsOnlySlow*` |
| A slow second leg never played, if the first stopped soon after a timestamp step. | Its packets from before the step were placed by the new timestamps, and so differed. | Those are not compared. | `Legs.ASlowSecondPlaysIf*` |

**Cost.** A wrongly patched second leg that came first, with the first leg's SSRC and timestamps under a second off, may play about 0.6 s longer before the first takes over.
