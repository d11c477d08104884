# A cancelled level of a bulk has no as-run line (open)

Found by a model that tested the fixes and had written none of them.

**How it shows.** An IS-05 bulk schedules a destination's video and audio, and the audio is cancelled. The as-run log has a line for the video alone.
What aired is told rightly; that the audio was asked for and cancelled is not.

**Cause.** The cancel takes the level out of the take, and a record's levels are read from the take as it ends.

**What a fix needs.** A stored list of cancelled levels in each route, apart from `levels`, which undo reads as what the take set. It has not been tried.

**Test.** `Receivers.test_known_issue_a_cancelled_level_of_a_bulk_has_no_as_run_line` in `tests/web/nmos_node/connections.py`, expected to fail.
