# The as-run log is not always true

Found by models that tested what is stored, and had written none of it. One case is fixed, and four causes are open. No fix of those has been tried yet.

**Fixed.** A forced recovery lost a cancel, the take aired, and two replicas went on saying `cancelled`. The two items ranked the same, so the first stayed.
What played now ranks highest. The test is `as_run.Items.ATakeThatAiredSupersedesItsLostCancel`. If the two are filed at different times, both are still listed.

| Open cause | How it shows | Expected to fail, in `as_run` |
|---|---|---|
| What a replica vouches for is not tied to what its file holds. | A stalled disk, or a file that is set aside, leaves a silent hole. A restore or a clean restart leaves `missing` for good. | `KeptLog.KnownIssueAFileThatIsSetAside...`, `...ARestoreLeavesAGapForGood` |
| Only time that is vouched for is copied, and damage makes no gap. | Lines in a gap never reach a new replica. A damaged block is never fetched, and damaged terms hide lines. | `StoredLog.KnownIssue...`, `KeptLog.KnownIssueADamagedBlockIsNeverMended` |
| A replica stores its own view as the plant's. | `unheard`, `heard`, `clear` and `removed` are false or absent. | `KeptLog.KnownIssueAShortPowerCut...`, `...AReplicaThatStartsEntersADeadNodeAgain` |
| A take that has ended can change. | A take is listed twice, or stays `relayed` though it was cancelled. | `RecoveredLog.KnownIssueListsATakeTwice` |
