# The next device on a departed sender's port played under the old name

Found by a model that tested the clients and had written none of them.

**How it showed.** Device A left the registry, and `guest1` kept it. Device B registered a sender to the same port. It was given to `guest2`, but it also played as `guest1`, `live`.

**Cause.** A source kept listening for a sender that had left, and two inputs may share a port.

**Fix.** While a source's sender is not registered, its node reads the other senders' SDPs. It disables each leg that would hear one of them: the same address, port and payload type, and no
source filter between them. That is stored, and where the newcomer is taken it is in the same salvo. The source keeps its sender, and gets its legs back if that returns.

**Weighed.** Closing the port as soon as a sender leaves would mute a device that is on air and has only missed its heartbeats.

**Cost.** A device that comes back with new ids is another device to a `"*"` source, which is now silent where it went on playing by luck.

**Limits.** The node knows a sender only by its registration. One that sends before it registers, or while the first is still registered, is heard. [A later fix](stranger-airs-under-departed-senders-name.md) made the node see sooner that the first has left.

**Test.** `nmos_node.NextDevice`.
