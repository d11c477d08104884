# A restore said that it added the sender of a source that had moved

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The preview listed the sender as added on the old node, and nothing was sent. So it did for settings of removed sources.

**Cause.** A setting was checked only for its node's name.

**Fix.** One whose node no longer has its source or destination is listed as left out. It is not moved, since it holds the old node's addresses.

**Test.** `editions.NodeSettings.ARestoreNamesTheSenderOfASourceThatHasMovedAndAddsNone`.
