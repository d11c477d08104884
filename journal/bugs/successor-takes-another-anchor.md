# A hand-over lost frames once the host's date had been set

Found by a model that tested the operator's tools and had written none of the code.

**How it showed.** With each process started by its own unit, NTP stepped the date once. Every later `fabric restart` exited with 0, and blacked 8
frames and skipped 15.

**Cause.** Only `up` records the anchor of true time. Without it the successor anchored on the new date, and found that out as it took over.

**Fix.** The predecessor passes its anchor.

**Tests.** `cli.HandOver`, whose first test now alters the recorded anchor.
