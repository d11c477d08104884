# After an upgrade, a third party's scheduled take was wanted at once

Found by a model that tested the fixes and had written none of them.

**How it showed.** With a cue an hour ahead in a snapshot of 0.5.0, status and `export` gave the cue's source.

**Cause.** Orders of that release do not say whether they are scheduled, which read as "no". Nor do they say whether they take a spare input.

**Fix.** Such an order is known by its lack of `outlasts`. It counts from its frame, and keeps its sender if that is a spare.

**Cost.** None. As in 0.5.0, its spare is not kept once the receiver has left with nothing waiting.

**Tests.** `Orders.InASnapshotOfAnEarlierReleaseAreWantedFromTheirFrame`, `Orders.OfAnEarlierReleaseKeepASpare`.
