# One client's flood of salvos blacks out other outputs

Found on real processes by a model that tested the plant under load. This is **open**.

**How it shows.** A client fires large salvos without a pause, and outputs that nobody switches lose frames. In simulation, a plant that needs 0.23 CPUs is given 0.4.
At 20 changes a second every frame is clean. At 5,000, under 5% are, though half of the outputs never switch.

**Cause.** Not traced. We infer that nodes and routers spend their time on the takes and their joins: a busy replica gives way to media, but nothing limits the work that its salvos make for the others. No fix was tried.

**Test.** `drills.KnownIssue.runaway-client` is expected to fail.
