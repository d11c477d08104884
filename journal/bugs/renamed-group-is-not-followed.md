# A `"*"` source lost a sender whose group was renamed

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** The source stopped following its sender, and the next `"*"` source took the same sender as a new device.

**Cause.** Senders were matched to sources by their stored group alone.

**Fix.** A sender that a level has stays with that source, whatever its group is called, and no other `"*"` source takes it or its group. Moving the source to the new group
as a whole was considered and dropped: a picture that moved to another group would have swapped the sound too.

**What a second model found.** The first fix was for `"*"` alone, and a source that named its sender by label or id still lost it.

**Test.** `nmos_node.Following`.
