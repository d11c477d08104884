# Every picture is called BT.709

Found by a model that read the manual's limits, and shown by another. This is **open**.

**How it shows.** A source's SDP says BT.2020. Its IS-04 flow, and the SDP of whatever sends it, say BT.709 and SDR.

**Cause.** A format has no colorimetry, transfer characteristic or range.

**A fix, not yet tried.** Carry them with the flow, spares included. A destination's output has one SDP for all its sources, so it would have to change at a take, or refuse pictures that pass today.

**Test.** `Claims.test_known_issue_every_flow_is_called_bt709` in `nmos_node.Claims` is expected to fail.
