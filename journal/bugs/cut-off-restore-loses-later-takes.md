# A restore whose replica is cut off sets aside later takes

Found by the model that wrote [the announcing of an epoch](../announcing-an-epoch.md).

**How it shows.** A replica begins a restore with a quorum, and is cut off while it writes the epoch. It answers `accepted`. The others carry on, and confirm and play a take 10 s later.
When they hear of the epoch, that take is set aside and its output goes back.

**Cause.** The replica waits a round trip after its announcement, but not for an answer, since a restore must also work when the others are gone for good.

**Fix.** Only an epoch that begins with no quorum is forced, and its preview warns of this loss. One that begins with a quorum asks that quorum again after its write, then announces, and serves
only once that quorum has joined. After 6 s it stops announcing, and counts as late. Its answer is then `unknown`.

**What was weighed.** Waiting for an answer alone is enough for three replicas. Of five, two that are cut off together would answer each other, so the quorum is asked first.

**Cost.** A round trip more. If the others die during the write, the restore gets `unknown` and begins late.

**Tests.** `editions.FailedRestore.OneThatIsCutOff*`, and in `log_test` `FailedEpoch.WithAQuorum*` and `NorIfTwoOfFive*`.
