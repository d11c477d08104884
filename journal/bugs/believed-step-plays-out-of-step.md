# A small step of sound played out of lip sync until the next reports

Found by the model that [fixed playlists](playlist-loses-lip-sync.md), and on real processes by a model that tested that fix.

**How it showed.** Under RTCP, the sound's timestamps stepped by 125 us. It played 6 samples out, unmarked, until both streams had reported again. So did the first jump of a wobble.

**Cause.** That fix believes a jump that arrival cannot measure, since it may be a playlist's join. Believing it placed the sound, and was also taken to show that it was in step.

**Fix.** The jump still places the sound, which plays on by itself. Beside a picture it is marked until one of these shows what the jump was:

| Evidence | Takes |
|---|---|
| Both streams report again | up to 5 s from ffmpeg |
| The picture makes the same jump | up to 0.5 s |
| A second jump shows a wobble. What the buffer holds from between the two is dropped | up to 1 s |
| The jump is 1 ms or more, and the earliest packets come within a quarter of it of where they came in each of the last three windows | 0.5 s |

On real processes, a 40 ms step of both streams still played 40 ms out at times, behind 25 ms of jitter. The packet that brought it had overtaken others, so it seemed a pause of 62 ms.
A jump of up to 100 ms that the sequence numbers do not measure is now in doubt too, and arrival cannot bear it out.

A hand-over carries the doubt, and so does a restart of the picture.

**Cost.** A join is silent for that long, unless the source has `sync_by_arrival = true`. `Playlist.LimitAJoinSendsWhatASmallStepDoes` builds both histories, and compares every header and time of arrival.
A sender that stops reporting stays muted after such a jump.

**Tests.** `Playlist.*` and `HandOver.LeavesASmallStepToBeJudgedByTheNextReports`. `Playlist.KnownIssueMarksOnlyTheGapOfAJoin` is expected to fail.
