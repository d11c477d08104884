# Every picture was called BT.709

Found by a model that read the manual's limits, and shown by another. A part is still **open**.

**How it showed.** A source's SDP said BT.2020. Its IS-04 flow, and the SDP of whatever sent it, said BT.709 and SDR.

**Cause.** A flow had no colorimetry, transfer characteristic or range.

**Fix.** A flow keeps those of its SDP file, and its IS-04 flow and sender restate them. A spare's sender restates those of the stream that it has. A destination has
one SDP for all its sources, so it states only what they agree on. Colour is no part of a format, so no take that passed is refused.

**What is left.** A spare's IS-04 flow, and a destination's SDP, are built from the plant file alone, and count a spare as BT.709. The flow would need a version on which
the node, the replicas and outside registries agree. Calling every spare `UNSPECIFIED` was set aside: it would take the colour from every output of a plant that has one.
Mixed ranges cannot be stated at all.

**Tests.** The three tests of colour in `nmos_node.Claims`. `test_known_issue_a_spares_flow_is_called_bt709` there is expected to fail.
