# A fall during a restart passed for a queue's drain

Found by a model that drew [changes of path and restarts](what-is-left-of-opposite-changes.md) on a simulated link.

**How it showed.** One way grew by 2 ms. The other lost 1 ms while an end restarted, and later got it back. Sound then played 1 ms out, as `proven`.

**Cause.** A fall that was not seen as it came was taken off the longer way, as a queue that drains slowly is. The other way's return then seemed to even the two out.

**Fix.** A fall that came while the link was down may be in either way.

**Cost.** Of 3,000 drawn states, five are no longer misaligned, and three that are symmetric stay muted until the link is measured afresh. In all, 329 are muted so, and 23 misaligned. That is **open**.

**Tests.** `Symmetry.AFallWhileAnEndRestarts*`. `Symmetry.KnownIssueAFall*` is expected to fail.
