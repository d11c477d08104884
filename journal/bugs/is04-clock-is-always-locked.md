# IS-04 said that a node without the time was locked

Found by a model that read the manual's limits, and shown by another.

**How it showed.** A node that started while no router answered listed its clock with `locked` true.

**Cause.** That resource was built from the plant file alone.

**Fix.** The Node API says false until the node has the time. The locked resource's version is a nanosecond later, so no date is needed. A node registers outside only once it has the time.

**Limit.** The replicas list the locked resource for as long as they list the node. After a restart without the time, that is up to 4 s.

**Test.** `test_a_node_is_locked_only_once_it_has_the_time` in `nmos_node.Claims`.
