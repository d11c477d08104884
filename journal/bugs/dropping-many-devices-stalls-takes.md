# Dropping very many third-party resources held up takes

Found by a model that tested the clients and had written none of them.

**How it showed.** A node with 40,000 receivers unregistered. Takes were answered up to 2.3 s late, the leader changed, and one take missed its frame.

**Cause.** One log entry dropped a node with all that was under it, and every replica applies it on the thread that handles takes. A profile showed no one hot spot.

**Fix.** A change drops 128 resources at most, and an entry has two for one node at most. If more are left, the node or device is marked as leaving, and further entries go on with it. The mark is stored, so a new leader
finishes the work, and no heartbeat can keep half a node alive. A deletion is answered when all has gone.

**Cost.** A large node takes longer to go, and cannot register again until it has.

**What is left.** Many small nodes whose leases lapse together still share entries. For 200 of them, with 11,400 ports, takes once waited about 0.1 s.

**Tests.** `nmos_registry.EndToEnd.Crowd`, which counts the entries that the removal takes, and `Orders.ALargeNodeGoesBitByBit*`.
