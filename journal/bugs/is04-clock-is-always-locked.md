# IS-04 says that a node without the time is locked

Found by a model that read the manual's limits, and shown by another. This is **open**.

**How it shows.** A node that starts while no router answers lists its clock with `locked` true.

**Cause.** The node and each replica build that resource from the plant file alone.

**A fix, not yet tried.** Report the clock's state to the registry, and give each change a version on which the node, the replicas and outside registries agree. A node with no time has none to date it by.

**Test.** `Claims.test_known_issue_a_node_without_the_time_says_that_it_is_locked` in `nmos_node.Claims` is expected to fail.
