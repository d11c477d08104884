# A locked spare off the grid could play one frame out of step as its stall ended

Found by `Drawn.PairsPlayOnlyInStepAndSoundAloneAlwaysPlays`, run on 1,500 seeds in place of 150. In seed 512 a picture played 10 ms from another camera's sound.

**Cause.** A spare that has stopped gives up its cohort. For a locked stream, no cohort means that it plays at its time of capture. The frame in progress when it came back still said so.

**Fix.** A stopped locked spare that is off its own time is in step with nothing. At most that one frame is marked.

**Test.** `Locked.SpareOffTheGridPlaysBesideNoOtherSoundAsItsStallEnds`.
