# A put-back at a dead node has no levels

Noted by a model while it fixed related faults, and then shown in the simulator. Still open.

**How it shows.** The as-run log has one line for it, with no level and no sources.

**Cause.** Only the dead node knew which levels were astray.

**Attempt.** No fix has been tried. The record could list each level that the withdrawn take set, as not aired.

**Test.** `registry.OnRecord.KnownIssueAPutBackThatFallsDueAtADeadNodeHasItsLevels`, expected to fail.
