# A restore aired what no salvo could

Found by a model that tested the operator's tools and had written none of them.

| How it showed | Cause | Fix |
|---|---|---|
| A locked output that the restore did not touch was black for 30 to 40 frames. | Links were weighed before and after, but both sets of flows cross them until the cut. | Each route passes `Admission::check` beside what plays, on the paths of now. |
| A live output went black for good, after its link offset had been shortened. | Only names and formats were checked. | A route that a forced take would refuse is listed and left. |
| A live picture was disconnected, because the backed-up source had since lost it. | `source` was read against today's levels. | It is read against the plant file that the backup holds. Backups from before 0.7.0 hold none, and are read as before. |
| A backup of 100,001 destinations could not be restored. | Its routes were read as a salvo's. | Only its size limits them. |

**Cost.** On a full link the operator must disconnect some destinations first. A test had demanded the overload, and now demands that refusal.

**Tests.** `editions.Restore`, `RestoreOfTwoSites` and `RestoreAfterAChange`.
