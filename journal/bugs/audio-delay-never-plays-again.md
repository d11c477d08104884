# Delayed sound never played again after a restart

Found by the check of upgrades, on the fix of [lost sound under a delay](audio-delay-plays-lost-sound-unmarked.md).

**How it showed.** A source with 3 ms packets and a delay of 10 ms stayed absent after a restore, and after a restart.

**Cause.** A packet is captured in pieces of 1 ms, and capture stopped at the first that was missing. Once a gap in the delay line counted as missing,
the line never got that packet's later pieces, and so each gap made another.

**Fix.** Every piece of a packet is captured, even if one is missing.

**Tests.** `editions.AudioDelay.OfPartOfAPacketPlaysAgainAfterARestart`.
