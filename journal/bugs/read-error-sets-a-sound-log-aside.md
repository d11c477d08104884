# One failed read set a sound log aside

Found by a model that tried faults reported of other products.

**How it showed.** One EIO at the start moved the only replica's log to `corrupt.sqlite`, and the forced recovery then lost the saved salvos. The as-run log went the same way.

**Cause.** SQLite reports EIO as corruption, and its `quick_check` turns one into a finding.

**Fix.** Before anything is called corrupt, the store asks SQLite's files for their last `errno`. After a failed read it opens the log afresh, three times at most, and then exits with the cause. The as-run log connects again at its next use.

**Cost.** A sector that never reads again now needs an operator to empty the folder.

**Tests.** `Damage.ReadsThatFailDiscardNothing` and `Damage.NorDoTheySetTheAsRunLogAside`.

Looking for other errors that were dropped found one: `up` did not check that it had written `time-anchor`. It does now.
