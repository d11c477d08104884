# A restart forgot the staged values of a cancelled activation

Found by a model that tested NMOS and had written none of it.

**How it showed.** An operator cancelled a scheduled activation, and `/staged` kept its values. After a restart they were gone, and a bare activation got 200 for the old sender.

**Cause.** Values that an activation had carried were left out of the node's file, since the log had them. A cancel takes them out of the log.

**Fix.** The file has whatever is staged and is not the active activation's. A node that starts while one is scheduled takes its values from the log.

The first version did not notice that a scheduled activation had replaced values that were only staged, and left those in the file. `nmos_node.Claims` caught that.

**Tests.** The last two of `nmos_node.StagedValues`.
