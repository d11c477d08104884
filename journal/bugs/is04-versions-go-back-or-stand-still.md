# A restore sent a sender's IS-04 version back, and an outside registry kept a node's old one

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A sender that a restore stopped was listed with an earlier version than before, which a client may ignore. After `apply`, an outside
registry still had the node itself at version 0:0.

**Cause.** A sender's version is the time of its stored value, and a restore removed that or put an older one back. After a change to the plant, a node
registered everything again but itself.

**Fix.** A restore dates each sender that it changes, and leaves an empty value for one that it removes, which backups and previews leave out. A node
sends its own resource too.

**Cost.** One more request to an outside registry for each change to the plant.

**Tests.** `Rules.test_a_sender_that_a_restore_stops_gets_a_later_version_and_can_be_taken_again`, and
`FailingBack.test_a_registry_is_told_of_the_node_itself_after_a_change_to_the_plant`.
