# A plane that was congested stays `single` long after

Found on real processes by a model that ran an earlier tester's script again. **It is open.**

**How it showed.** One plane's link was narrowed for 3 s at a time. After the fifth spell, `both` took 29 s to return. No frame depends on it.

**Cause.** Once brief losses have come back twice after waits of over 3 s, [a plane is doubted](unsound-plane-shown-as-both.md) for twice the longest wait, which is 60 s at most.
The script waits for `both` before each spell, so each doubt makes the next wait longer.

**Why it is not fixed.** A shorter doubt would show `both` between the spells of a plane that is still unsound, and that is a wrong answer. The last spell looks just like those before it.

**Test.** `PlaneTrustTest.KnownIssueAPlaneIsTrustedSoonAfterItsLastCongestion`.
