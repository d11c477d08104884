# A take that waited behind an armed salvo aired a drained source

Found by [the independent check](../independent-check.md), in about one run in ten on a busy host.

**How it showed.** `drain in_use` broke. A node was drained, and so could be stopped, and a take of its source was accepted 0.1 s later.

**Cause.** An armed route is excused what befalls its source while it waits, as a forced one is. A take that waits behind an armed salvo has its nodes asked early,
after a survey that looks at no source. It then passed for one that had been found valid. Salvos are armed where hosts stall, so a quiet host seldom showed it.

**Fix.** A route whose source is drained or absent is not asked about early, and so is checked in full in its turn.

**Guessed wrongly.** That the drain had come while the take was armed. A drain already makes the leader ask again, and the test for that passed without any fix.

**Tests.** `registry.Arming.ADrainedSourceIsRejectedBehindAnArmedSalvo`.
