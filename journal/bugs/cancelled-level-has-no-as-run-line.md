# A cancelled level of a bulk had no as-run line

Found by a model that tested the fixes and had written none of them.

**How it showed.** An IS-05 bulk scheduled a destination's video and audio, and the audio was cancelled. The as-run log had a line for the video alone.

**Cause.** The cancel takes the level out of the take, and a record's levels are read from the take as it ends.

**Fix.** A route keeps its cancelled levels, apart from `levels`, which undo reads as what the take set. Entries of earlier rules keep none.

**Cost.** The line does not say who cancelled it.

**Test.** `Receivers.test_a_cancelled_level_of_a_bulk_has_an_as_run_line` in `tests/web/nmos_node/connections.py`.
