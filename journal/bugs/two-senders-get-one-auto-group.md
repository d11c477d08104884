# Two senders with `auto` addresses got one multicast group

Found by a model that tested the connectors and had written none of them.

**How it showed.** After a restart on an edited plant file, a sender was given the group that another had kept.

**Cause.** The group was the flow's number. Another file numbers the flows differently, while stored parameters go by name.

**Fix.** Each plant file counts its groups from a place that its digest gives. A node passes over a group that another of its senders has kept.

**Cost.** A sender that has never been activated has another group than before. A node does not know other nodes' groups, so two files' ranges can still
overlap: with n flows, about n times in 260,000. Where `allowed_networks` has only part of 239.192.0.0/12, groups may count from its start as before.

**Tests.** `Groups` and `FewGroups` in `tests/web/nmos_node/editions.py`.
