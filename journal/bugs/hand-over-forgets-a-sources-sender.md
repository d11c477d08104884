# A hand-over forgot which sender a source had admitted

**What happened.** A source's registered sender stopped, and left the registry. After `fabric restart`, an unregistered stranger on its port played under the source's name.
Without the restart it was kept out.

**Cause.** With no sender registered for a port, only the first to be heard may play. The successor started with no list of those admitted, so the stranger was its first.
A first try did not show it: a sender that runs through the hand-over is admitted afresh by the successor.

**Fix.** The list is handed over. A node that was killed still starts with none.

**Test.** `nmos_node.HandedOver`.
