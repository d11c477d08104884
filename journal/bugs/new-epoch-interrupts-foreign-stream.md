# A recovery or restore that changed nothing silenced foreign streams

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** On a node with 6,000 destinations, or with many takes scheduled, a locked output lost four or five frames of a spare input.

**Cause.** The node dropped all its settings as the new epoch's first push began, and took the new ones at its end. A large push takes several
turns, and the spare was unbound between them.

**Fix.** The new settings replace the old in one step, as the push begins.

**Cost.** None.

**Test.** `ForcedRecovery.ANodeIsNeverWithoutASettingThatStays` in `editions_test`.
