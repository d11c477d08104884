# The as-run log said `replaced` of a picture that had aired

Found by a model that tested the core and had written none of the code.

**How it showed.** A cancel's commit was held up, and the take cut. A later take changed only the picture, and the node restarted. Once the cancel
arrived, the first take's picture was logged as never having played.

**Cause.** A level that a restarted node does not start on is `unconfirmed` only while its take is `resumed`. The withdrawal made that `reverted`.

**Fix.** A reverted take that has no known source before it is in the same doubt.

**Tests.** `sim.AsRunLog.ALevelIsStillUnconfirmed*`.
