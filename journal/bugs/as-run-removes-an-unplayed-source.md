# `removed` named a source that never played

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** A take had missed its frame for want of media, and `apply --force` removed the output. The line gave the source of that take.

**Cause.** It came from the timeline, which counts takes that are not confirmed.

**Fix.** [The node says](../as-run-accounts.md#removals) what it stopped on. Without its word, a level with a take in doubt is `(unknown)`.

**Test.** `LoggedEdition.ARemovalNamesNoSourceThatNeverPlayed` and `ARemovalFromADeadNodeNamesOnlyWhatIsKnown`.
