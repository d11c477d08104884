# An SDP's second leg lost its own payload type and clock offset

Found by a model that tested the connectors and had written none of them.

**How it showed.** In a plant file, that leg's packets were dropped or misplaced, so it protected nothing.

**Cause.** Both legs were given the first's, when the input was opened and when `input` replaced the SDP's addresses.

**Fix.** Each leg keeps its own.

**Tests.** `Legs.InThePlantFileEachHaveTheirOwnTypeAndOffset` in `edge_test`, and `PlantFile.AnSdpsSecondLegKeepsItsOwnPayloadTypeAndOffset` in `plant_test`.
