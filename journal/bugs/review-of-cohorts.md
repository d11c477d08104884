# Shared sound was muted though in step, or played though out of step

Found by a model that reviewed [the last fix](sound-out-of-step-is-not-always-marked.md) and had written none of it. It drew mixes of 3 to 30 scripted cameras, with and without
RTCP and the plant's epoch, and compared each sound's mark beside each picture with the true timing. That fix made the first two. The others were older.

| How it showed | Cause | Fix | Test in `edge_test`, `SharedSound.` |
|---|---|---|---|
| Sound was muted beside a picture that it was in step with, once a third, later camera started. | Only that camera related the two, and they shared a rank only if both were in step with it. | Each stream's timing is carried through its family, and those with one timing share a rank. | `PlaysWithAPictureThatOnlyALaterCamera*` |
| With over 140 lone streams on a node, a camera's own sound was muted. | They had used up the numbers. | With over 128 streams, one that could share a cohort with none takes the last number, which is out of step with all. Playout never marks a flow for being out of step with itself. | `PlaysWithItsOwnPictureHoweverManyLoneStreams*` |
| Sound that arrival placed against one picture played 30 ms out beside a second, though their reports showed it. | It took the first picture's rank, which the second shared. | Such a picture and its sounds have a rank of their own. | `ThatArrivalPlacesIsMarked*` |
| In a row of sounds that were each 2 ms later by their reports, the last played 19 ms out. | Each took the rank of the one before. | A match by reports must suit every member of the cohort. | `IsMarkedThoughARowOfNearTimings*` |

**Cost.** The last two mark some shared sound that is in step: another sound of such a picture, and one that is within 3 ms of a picture but not of all its cohort.

**What failed first.** Carrying timings alone put more pictures in one rank, and so made the third fault more common.

**Still open.** A cohort has nine bits, so some node can always have more timings than numbers, and two that share a number must be either both marked or both played.
An overflow cohort does not name its family, so it is marked beside an unrelated camera too. Giving a full family a larger block of numbers was weighed, and not built: its streams would be
renumbered on air, and sound still in a delay would go unmarked meanwhile. `SharedSound.KnownIssue*` are expected to fail.
