# Two senders with `auto` addresses got one multicast group

Found by a model that tested the connectors and had written none of them.

**How it showed.** After a restart on an edited plant file, a sender was given the group that another had kept.

**Cause.** The group was the flow's number. Another file numbers the flows differently, while stored parameters go by name.

**Fix.** Each plant file counts its groups from a place that its digest gives. If another of its senders has kept that group, a node gives that sender's own in exchange.

**Cost.** A sender that has never been activated has another group than before. Where `allowed_networks` has only part of 239.192.0.0/12, groups may count from its start as before.

**Tests.** `Groups`, `FewGroups`, `NarrowGroups` and `GroupsOfTwoNodes` in `tests/web/nmos_node/editions.py`.

**What failed first.** Passing over a kept group left only the node's own address in a narrow range, as a model that tested the fix found. The next free group would be another node's.

**Across nodes.** A node knew only its own senders' groups, so it could give one that another node's sender had kept. Each replica now reads the groups that senders keep, and
its grant names those that are in the way of the node's own. A sender that is set to `"auto"` again stays on the group that it has. It would otherwise go back to its own,
which another node may be giving out in exchange at that moment.

**Within 200 ms.** A group that a controller names outright is known to other nodes only that much later, and one could give it out meanwhile. A leg now says that its
group was the node's choice, and the leader refuses it if it would itself choose another. The controller gets 503, and sends it again. Waiting for a grant before each
such activation was set aside, since all would be slower. The test is `test_auto_gives_no_group_that_a_sender_on_another_node_has_only_just_been_given` in `SharedGroup`.

**Its own group.** A model that tested the clients gave one sender's own group to a second. `"auto"` on the first then left both there. It now gets a group past those of all the flows, if
the allowed networks have room. Taking the other's own in exchange was set aside: one bulk that sets both to `"auto"` would put both there. The test is
`test_auto_takes_a_sender_off_its_own_group_if_that_is_shared`.
