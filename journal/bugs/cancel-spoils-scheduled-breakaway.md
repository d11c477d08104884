# A cancel spoilt a scheduled breakaway without a word

Found by a model while it fixed related faults, and then shown in the simulator.

**How it showed.** A breakaway was accepted because a take before it brought a picture on the same clock. That take was cancelled, and nothing said
that the breakaway would now mix two clocks on too short a link offset.

**Cause.** Scheduled breakaways were checked again when a take was accepted, but not when one was withdrawn.

**Fix.** A cancel's answer gives the warning that a take's does. Refusing the cancel would be worse, and the breakaway's audio is marked, not
misaligned.

**Tests.** `registry.Breakaway.ACancelThatSpoilsAScheduledOneSaysSo`.
