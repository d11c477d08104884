# Two senders with `auto` addresses got one multicast group

Found by a model that tested the connectors and had written none of them.

**How it showed.** After a restart on an edited plant file, a sender was given the group that another had kept.

**Cause.** The group was the flow's number. Another file numbers the flows differently, while stored parameters go by name.

**Fix.** Each plant file counts its groups from a place that its digest gives. If another of its senders has kept that group, a node gives that sender's own in exchange.

**Cost.** A sender that has never been activated has another group than before. A node does not know other nodes' groups, so two files' ranges can still
overlap: with n flows, about n times in 260,000. Where `allowed_networks` has only part of 239.192.0.0/12, groups may count from its start as before.

**Tests.** `Groups`, `FewGroups` and `NarrowGroups` in `tests/web/nmos_node/editions.py`.

**What failed first.** Passing over a kept group left only the node's own address in a narrow range, as a model that tested the fix found. The next free group would be another node's.

**Still open.** A group that a sender on another node has kept can be given again. `GroupsOfTwoNodes` is expected to fail. The source filter in each SDP parts the two streams, unless
their nodes share an address. Only the registry could hand groups out without fail, and it does not read senders' parameters.
