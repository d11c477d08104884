# After a link to the second plane was added on air, a node's senders had no SDP

Found by a model that tested the NMOS connectors and had written none of them.

**How it showed.** `/transportfile` gave 500, and takes of the source to third parties failed.

**Cause.** Each sender's and receiver's count of legs was worked out once, at the start.

**Fix.** Every edition counts them again, and fits stored and staged parameters to them. An added leg of an activated sender or receiver is disabled.

**Tests.** `Editions.test_a_sender_gets_a_leg_with_its_nodes_new_link` in `tests/web/nmos_node/editions.py`.
