# Three of 20,000 fresh seeds failed, and one cause is open

Found by the seeded search, from seed 600,000,000.

| Seed | How it showed | Cause |
|---|---|---|
| 600017372 | a scheduled take was called lost | [the judge's mistake](slow-write-outlasts-its-fault.md), now mended |
| 600009684 | frames were lost after a router and a link of the other plane failed together | [a take that was warm on one plane](take-is-warm-on-one-plane.md), now fixed |
| 600019661 | a route showed `single` 20 s after its faults | open: see below |

The last passes since its timing moved, and 610047317 stands for it: there noise makes blue's word late three times in 0.4 s, so `single` is shown for 3 s with no fault.

That answer is true. Each time, two exchanges in a row between the picture's node and its blue router were late, by 4 us to 3.5 ms, and admission allows for one. The picture has one packet a frame,
so the next word came a frame later. On blue alone three frames would have been muted, which is `degraded`. What is open is [the noise](two-clock-audio-muted-by-noise.md).
Counting the three as one run would pass the drill, but would show `both` for longer on a plane whose word is often late, so it was not done.

**Tests.** `drills.KnownIssue.seed-610047317`.

Seed 610047317 has since become a passing drill. It stopped failing when the rules for [late messages](step-hides-behind-an-equal-delay.md) changed, and was not traced.
