# An exported sheet put another foreign stream on air

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A destination played a stream through a spare, and was exported. The spare was then given another stream. The sheet put that one on air, as `live`, with no warning.

**Cause.** A sheet names the spare, which is only a place for a stream. Undo, saved salvos and restores know when they were made, and check. A sheet does not.

**Fix.** `export` leaves such a destination out, and names it. `GET /api/v1/inputs` says which inputs are spares.

**Cost.** A sheet no longer puts a spare back, even one that has kept its stream. A saved salvo does. A sheet that was exported earlier still names its spares.

**Test.** `Exported` in `tests/web/nmos_node/keeping.py`.
