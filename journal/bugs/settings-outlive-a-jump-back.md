# Settings and NMOS versions kept their old times after a jump back

Found by a model that read the code for [deadlines in plant time](deadlines-outlive-a-jump-back.md), and shown by another.

**How it showed.** After the time had gone back an hour, a setting that was in force was an hour ahead, and a new value was placed before it. For a sender or an audio delay that means
the earlier value again, and the newer one undone an hour later. A receiver's version stood still through cuts.

**Cause.** Values go by their instants, and a version was the latest instant.

**Fix.** The leader adds an entry that moves into the past each value that had been due: one that was asked for under 10 s ahead, or whose instant the leader saw pass.
A new value does the same for its own setting first. Versions stay where they were, and grow by a nanosecond a change until the time has caught up.

An undo or saved salvo also took a spare's new stream for its old one, since that bore an earlier time. A later entry that was asked for earlier now counts as new.

**Cost.** A value has three more fields, and an amendment one. Until that entry, the earlier value holds. A moved value's `activation_time` is 10 s before the entry.

**Limits.** A value that was scheduled far ahead, or stored by 0.5.0, is moved only by a leader that saw the jump. Otherwise it is taken as still to come. A plant change
that was made by the wrong time can hold versions still until that time.

**Tests.** `SetBack.SettingsThatWereInForceStaySoAndTheirVersionsGrow`, `SetBack.AnUndoSkipsASpareThatHasSinceBeenGivenAnotherStream` and `SetBack.ADestinationsVersionGrowsWithEachCut`.
