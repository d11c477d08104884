# A stray sender on an idle first leg went on air, and shut the true one out

Found by a model that tested the connectors and had written none of them. No release had it.

**How it showed.** An input played on its second leg. Another sender reached the first for 0.2 s: four of its frames played, and then nothing.

Another model then saw that a stray whose timestamps fit the stream's, as any two from the epoch do, needed only 0.1 s. It could join a dead first leg too.

**Cause.** [The first leg's precedence](second-leg-airs-another-sender.md) needed only two packets, or three that differed.

**Fix.** It needs half a second of steady sending. A new sender that joins a dead first leg is on trial for that long, and loses if the legs differ. It stays on trial for as long
as the second runs, if that leg has had another sender. One that is not the leg's `source_ip` is [never heard](source-filter-lets-a-stranger-air.md).

**Cost.** A wrong sender that came first on the second leg plays that much longer. A first leg with its own SSRC protects half a second later.

**Tests.** `Legs.AStrayOnAnIdleFirstLegCostsNothing`, `AStrayThatFitsTheTimelineNeverDisplacesTheSecond` and `ALongStrayOnAnIdleFirstCostsNothingIfItsAddressIsNotTheStatedOne`.

**What failed first.** A model that tested this found that a shared silence ended the trial, and that pictures at another phase were never compared at all, on either leg. They are now
compared by the frame that they are filed under. See `Legs.AStrayThatIsAlikeForAWhile*` and `AnotherCameraIsFoundAtAnyPhase`.

**Still open, and no rule can close it.** With no stated address, a longer stray on a first leg that has never delivered is believed. Take two runs, each with sender A on the second leg from the
start, and sender B on the first from 2 s on. In one, A is the true sender and B a stray. In the other, B is the true sender and the second leg is wrongly patched, as in
`Legs.TheSecondNeverPlaysAnotherSenderWhicheverCameFirst`. The node has the same settings and gets the same packets at the same times, so it plays the same in both. Either sender is wrong in one
of them. Playing neither would let any stray take a sound input off air. So the first leg wins, `fabric why` says that the legs differ, and a `source_ip` parts the two cases.
`Legs.KnownIssueALongStrayOnAnIdleFirstIsBelievedIfNoAddressIsStated` is expected to fail.

[Merging legs](../merged-legs.md) has since fixed what is open here, or shown that it cannot be measured.
