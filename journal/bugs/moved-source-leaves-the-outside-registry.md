# A moved source left the outside registry

Found on real processes by a model that tested the clients and connectors, and had written none of them.

**How it showed.** `apply` moved a source or destination to another node, and it vanished from the outside NMOS registry for good.

**Cause.** Its ids stay the same, so the new node's POST raced with the old node's DELETE. Nothing was sent twice.

**Fix.** A node sends what an edition has brought it again at its next four heartbeats. A node that stalls for longer has lost its lease.

**Rejected.** The old node could leave the deleting to the new one. But it keeps too little of other nodes' destinations to know that one has only moved.

**Test.** `nmos_node.Moved`.
