# A path that grew longer starved repair

Found by a model that tested the media path and had written none of the code.

**How it showed.** A link gained 40 ms within 400 ms of link offset. The node asked for 2,130 packets a second in place of 165, and marked 4% of
frames.

**Cause.** A packet was overdue by the plant file's transit, so those on their way were asked for, and spent the budget.

**Fix.** The node learns how late a flow keeps coming, as the least lateness over 50 to 100 ms, up to the link offset. One stall teaches it nothing.

**Tests.** `diagnosis.Repair.PacketsOnALongerPathAreNotTakenForLost`.
