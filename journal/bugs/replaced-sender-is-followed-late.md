# A replaced sender was followed after 30 s

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A device deleted a sender and registered another in its role. The source stayed on the old port for up to 30 s, not two.

**Cause.** A node learns of deletions only from a full scan, which it makes every 30 s, and the successor waits while the old one is listed.

**Fix.** While two senders claim one level's role, it scans every second.

**Test.** `nmos_node.Following`.
