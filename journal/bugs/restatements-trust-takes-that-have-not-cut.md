# A saved salvo's take through a lock trusted takes that had not cut

Found by a model that tested the core and had written none of it. A saved salvo passes a lock if it would change nothing. That was judged as if every earlier take would cut.

| How it showed | Cause | Fix |
|---|---|---|
| The salvo restated an override that was just before it. That missed, and the salvo changed the locked picture: for a second, or for good if it was forced. | The node held both takes, and does not know that one hangs on the other. | The take is barred, and so kept from its node, until it would change nothing whichever earlier takes cut. |
| A locked output's takes were never settled again, and after 256 it refused all. | A barred take waits for those before it to be settled. One that was replaced waits for the take that replaced it, which was behind the barred one. | The leader withdraws a barred take that is caught so. |
| A lock stopped a take that was missing, and also the whole of a later saved salvo that only restated the output. | The closing take was counted as cut. | The salvo's take is barred until the closing one is decided. If that cuts, the lock stops the salvo whole and names it, as before. |

Entries apply this way from rules 4.

**Cost.** A salvo within about 0.3 s of the override that it restates has that one take rescheduled, which changes nothing on air. If the override then fails,
the salvo's other routes may have cut already. A salvo within 2.5 s of a lock is still stopped at once, since there might be no time to stop it whole later.

**What is left.** An unscheduled override cancels the salvo's take at once, with "it has other sources now", even if it then fails. The output keeps the sources that
the salvo asked for, unless the lock goes and they are changed. The take could be barred in the same way, but the override's answer is given before it cuts, and could then no longer
name the salvo in `withdrew`. That would leave every operator untold for the sake of a rare failure, so it was not done.

**Tests.** `registry.RestatedOverride.ThatMissesLetsNothingThroughTheLock`, `ThatALaterOneReplacesJamsNothing` and `ThatCutsLetsTheSalvoCutHoweverCloseBehind`, and
`registry.SavedSalvo.OutlastsALockThatStopsAMissingTakeBeforeIt`, fail without the fixes. `SavedSalvo.KnownIssueKeepsItsTakeIfAnUnscheduledOverrideFails` is expected to fail.
