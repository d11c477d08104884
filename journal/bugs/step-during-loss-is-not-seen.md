# A step of a sender's timestamps during packet loss was not seen

Found by a model that tested the connectors and had written none of them.

**How it showed.** A locked sender then played 10 ms out, as `proven`. Any other lost its lip sync.

**Cause.** Across a gap, sequence numbers were compared with timestamps only to within an eighth of the gap, and what did not fit was taken for a pause.

**Fix.** For a sender with regular packets, the sequence numbers measure the step exactly. Arrival decides whether the sender has renumbered instead.

**What failed first.** Counting from a picture's first packet, before another had borne it out, turned one odd packet into a step.

**Tests.** `Step.DuringALossIsSeen` and `Step.DuringALongOutageIsNotProven` in `edge_test`.
