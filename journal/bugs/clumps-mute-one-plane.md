# A link that clumps mutes two-clock sound on one plane

Found by a model that tested the clocks on real processes. It is **open**.

**How it shows.** With a stated clump of 10 ms on the only link between two clocks, 116 of 3,000 simulated frames are muted. On 0.7.0, 85 are.

**Cause,** by reading. A clump's messages arrive together, so noise that holds up the first makes two or three equally late. That is the sign of a step.

**Why it was left.** Messages that arrive together could count as one. But a step that falls between two of the other way's clumps, or beside an equally longer path, shows in just such a clump and nowhere else.
To play through it would trade these mutes for misaligned frames.

**Test.** `drills.KnownIssue.clumps-on-one-plane` is expected to fail.
