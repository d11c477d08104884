# A node's own sender played as a foreign stream

Found by a model that tested the clients and had written none of them.

**How it showed.** A spare listened on port 5004. A take to a third party enabled a sender of the same node, which sent to that port. When the foreign sender restarted, the spare played the camera.

**Cause.** A sender that was never activated showed the port that `"auto"` meant when the node started, and the take restated it.

**Fix.** That port is worked out again whenever an input changes.

**What is left.** A sender that has been activated keeps its port, even if a receiver is then pointed at it. That cannot be told from a controller that connects the two on purpose.

**Test.** `test_an_idle_sender_leaves_a_port_that_a_spare_is_given` in `nmos_node.AutoPort`.
