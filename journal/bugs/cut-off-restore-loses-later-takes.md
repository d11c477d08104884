# A restore whose replica is cut off sets aside later takes

Found by the model that wrote [the announcing of an epoch](../announcing-an-epoch.md). This is **open**.

**How it shows.** A replica begins a restore with a quorum, and is cut off while it writes the epoch. It answers `accepted`. The others carry on, and confirm and play a take 10 s later.
When they hear of the epoch, that take is set aside and its output goes back.

**Cause.** The replica waits a round trip after its announcement, but not for an answer, since a restore must also work when the others are gone for good. No fix was tried.

**Test.** `editions.FailedRestore.KnownIssueOneThatIsCutOffSetsAsideWhatIsConfirmedAfterIt` is expected to fail.
