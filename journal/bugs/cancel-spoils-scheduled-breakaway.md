# A cancel spoils a scheduled breakaway without a word

Noted by a model while it fixed related faults, and then shown in the simulator. Still open.

**How it shows.** A breakaway is accepted because a take before it brings a picture on the same clock. That take is cancelled. Neither the
cancel's answer nor the breakaway's record warns that it will now mix two clocks.

**Cause.** Scheduled breakaways are checked again when a take is accepted, but not when one is withdrawn.

**Attempt.** No fix has been tried. The cancel should give the warning that a take gives.

**Test.** `registry.Breakaway.KnownIssueACancelThatSpoilsAScheduledOneSaysSo`, expected to fail.
