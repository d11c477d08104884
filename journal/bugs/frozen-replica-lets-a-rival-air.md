# One frozen replica let a rival air for good

Found by a model that tested NMOS and had written none of it.

**How it showed.** With one replica of three frozen, another registered sender of the same host played under a source's name, and stayed on.

**Cause.** The node waited 5 s for that one replica. After 1 s it admitted the sender with no verdict, and then asked no more about it.

**Fix.** After 0.2 s the node asks the next replica too. A sender that plays with no verdict stays a stranger, and is stopped if a replica shows a rival. It is not stopped merely because nobody is registered, since a registry that comes back may have lost its leases.

**Tests.** `nmos_node.FrozenReplica`, `SenderCheck.ALateVerdictStopsARivalThatPlayedWithoutOne`.
