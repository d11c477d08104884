# A saved salvo's take did not know how it had passed a lock

Found by a model that tested the core and had written none of it. All but the first came from [the fixes before](barred-takes-split-salvos.md).

| How it showed | Cause | Fix |
|---|---|---|
| Overrides were scheduled away and back, and a salvo passed by the second. Cancelling that split the salvo. | The verdict waited, since the first might be cancelled too. When that cut, it was taken for the cause. | The salvo is stopped whole as soon as a take that it rests on is withdrawn, unless another still makes it harmless. |
| With the salvo scheduled before those overrides, the same cancel stopped all of it, and not just the one take. | Any cancel counted as the loss of what it had passed by, once the output had other sources. | A take records whether it passed only by takes that have yet to cut (`rests`). |
| An unscheduled override did not name the salvo in `withdrew`, if one of another level was scheduled. | The old source was thought to be within reach of a cancel. | Nothing from before an unscheduled take is. |
| A lock met a take whose fate only a silent node could tell. A salvo that named that take's source ended split. | Only the salvos that the take would spoil were stopped. | So are those that need it. |

**Cost.** A flag on takes, within rules 4. In the first case the salvo stays stopped though the other override is then cancelled too. In the last, it is stopped even if the take turns out to have cut.

**Tests.** These failed without the fixes: `RestatedOverride.ThatWouldHaveGoneBack…`, `ThatTheSalvoNeverNeeded…` and `OfAnotherLevel…`, and
`SavedSalvo.IsStoppedWholeIfOnlyASilentNodeCanTellWhetherTheTakeThatItRestatesCut`. `RestatedOverride.ThatIsCancelledAfterItsTwin…` guards against a simpler fix that would go by the order of entries.
