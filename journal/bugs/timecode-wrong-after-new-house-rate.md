# A salvo's timecode was hours out after a change of house rate

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** After a restart from 25 to 50, a scheduled salvo's `frame` was at the old rate, and its `timecode` was read at the new.

**Cause.** The record's frame was shown as stored.

**Fix.** Both are worked out from the salvo's time, by which waiting salvos are also ordered.

**Cost.** None.

**Test.** `OtherFile.AScheduledSalvoKeepsItsTimecodeAtAnotherHouseRate` in `editions_test`.
