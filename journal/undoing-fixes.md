# Do the tests notice if a fix is undone?

**Problem.** Most tests that came with the fixes of the log, of the plant's identity and of recovery had never been seen to fail.

**Method.** In a copy of the tree, a model put the heart of each fix behind a switch that an environment variable turns off. So one build served for
all of them. It then ran the tests that the bug's page names, once for each switch.

**Result.** Of 63 switches in the fixes of 0.6.0, all but the first six below made a named test fail.

| Undone | Why it passed | Test that now fails |
|---|---|---|
| A replica whose disk hangs does not stand | no test | `log.Seats.AVoterWhoseDiskHangsDoesNotStand` |
| A follower that is a second behind gives no lease | no test | `log.SlowLink.AFollowerThatHearsOfCommitsButLacksThemDoesNotKeepUp` |
| A change of voters waits until a majority has stored something new | no test | `log.Seats.NoChangeRestsOnAVoterWhoseDiskHasJustFilled` |
| A log that ended before its first commit is dropped | no test | `registry.EarlierLife.OneThatEndedBeforeItsFirstCommitOverwritesNothing` |
| A look-up waits for a sending that its own replica holds | the wait for other processes outlasted the test's delay | `registry.LateRequests.NoLookUpMissesWhatItsOwnReplicaStillPassesOn` |
| A recovery keeps a take that its node has not received | the take was still to come, and those stay anyway | `editions.ForcedRecovery.KeepsAnAcknowledgedTakeThatHasFallenDueUnreceived` |
| A proposal's guards last until it is applied (one of four tests passed) | the entry was planned, and void when applied, which is a rejection too | `editions.SlowCommit.NoTakeNamesADestinationThatItRemoves`, which now reads the reason |

The 13 switches in later fixes of drains, restores and late requests each made their test fail.

**What is left.** A look-up's wait for entries that are not yet on the leader's disk is noticed only by the test of a cancel. For a take, the wait for other
sendings now hides it. Fixes whose tests start real processes, such as those of `up` and of the lookout, were not tried in this way.
