# The as-run log said that a source had been on air which never was

Found by a model that tested the core and had written none of the code.

**How it showed.** A node started on a take just as a lock withdrew it, and a later take had its first frame. The log said `reverted`, from that
frame.

**Cause.** The withdrawn take was counted as aired from the next frame, whatever then played.

**Fix.** A node that has output nothing starts afresh without it. The take is `lost`, since an earlier run may have played it.

**Tests.** `agent.Takes.ANodeThatHasOutputNothing*`.
