# Foreign sound that is out of step is not always marked

Found by a model that tested the fixes and had written none of them.

Both faults are open, and older than the mark.

| How it shows | Cause | Test in `edge_test`, expected to fail |
|---|---|---|
| Sound that its reports relate to one picture, and its timestamps to another, plays 68 ms out beside the second. | The pictures are unrelated, so they have two families, and the sound can state only one. | `SharedSound.KnownIssueIsNotMarkedBeside*` |
| With 16 other timings among a node's spares, sound plays out of step. | A family has 16 ranks, and a stream that finds none free states no cohort. | `SharedSound.KnownIssueIsNotMarkedOnce*` |

**What was weighed, and not built.** Merging the two families would mark streams that only arrival relates, which play today. One rank for all that are left over would have to mark
everything beside it or nothing, so it would mute cameras with their own sound. More ranks need a longer stamp.
