# Five faults of keeping a saved salvo's take from its node

Found by a model that tested the core and had written none of it, just after [barring was widened](restatements-trust-takes-that-have-not-cut.md).
Another had reviewed that change with 1,848 random mixes of locks, overrides and faults, and found none of them.

| How it showed | Cause | Fix |
|---|---|---|
| After a rundown of over eight takes had been barred and released, later salvos split at that destination by four frames, with no fault. | A long timeline's push named the takes that it left out by the entry that had last named their frames. One entry released them all, so the node picked the wrong one, and had to ask for the whole timeline. | They are named by the entry that made them, which no two share. |
| After an unlock with a slow commit, a saved salvo missed its frame, however far off. | The takes that the unlock released were pushed as late, with nothing to vouch for them afterwards. | A late entry marks only its own salvo's takes. |
| A lock took 4 s to commit. The saved salvo played meanwhile, and was recorded as cancelled without `fired`, or as cut on a later frame. | A barred take is left out of the push, so its node forgot that it had fired it. | The node remembers that until the take is released or withdrawn, and through a hand-over. |
| A cancelled override did not stop the whole of the salvo that restated it, if anything else cut there. | Any cut counted as an override. Any waiting take put off the verdict, which was then reached as if that take had spoilt the salvo. | The verdict waits only while cancelling earlier takes could make the salvo harmless again. So whatever ends that hope is the cause. |
| A lock split a saved salvo that was 5 s off, when the node was unheard and a replica died. | The lock waited for its closing take, which then stays undecided for as long as the node is silent. | The leader logs that it has left the take to its node, and the lock then stops the salvo whole. |

**Cost.** The meaning of a push's `order` has changed, and an amendment has one more field, within rules 4. In the last case the salvo is stopped even if the
closing take turns out to have missed. If the registry loses its quorum between a lock and its closing take's verdict, and until the salvo's frame, the salvo's other routes still cut. `SavedSalvo.KnownIssueIsStoppedWholeIfTheQuorumGoes…` shows that.
The only cure in sight is to stop the salvo as the lock is made, which [was a bug too](restatements-trust-takes-that-have-not-cut.md), and a far likelier one.

**Tests.** These fail on the code before: `registry.RestatedOverride.ThatIsCancelledLeavesALongRundownEasyToPush`, `LeavesTheSalvoItsFrameAfterASlowUnlock`,
`ThatIsCancelledAfterAHarmlessCutStopsTheSalvoWhole` and `ThatIsCancelledBehindAnotherStopsTheSalvoWhole`; `registry.SlowLock.*`; and
`registry.SavedSalvo.IsStoppedWholeIfOnlyASilentNodeCanTellWhetherTheTakeThatALockMetCut`.
`agent.Takes.ASuccessorKnowsThatATakeHadFiredBeforeItWasBarred` was added later for the hand-over, and found no fault.
