# An undo put another foreign stream on air

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** A speaker played stream A through a spare, and was switched away. The spare was given stream B. An undo then played B, as `live`.

**Cause.** An undo restores a flow, and a spare is only a place for a stream. Saved salvos had the same fault.

**Fix.** An undo skips a destination whose spare has been given another stream since, and says so. A saved salvo's route is refused likewise. Connecting the
same stream again does not count as a change.

**Tests.** `tests/registry/core/spare_streams_test.cpp`.
