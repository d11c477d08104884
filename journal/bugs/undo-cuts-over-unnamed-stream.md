# Undo took a receiver that played an unnamed stream for a disconnected one

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** Another controller connected a device by an SDP alone. Undo of the fabric's earlier disconnection cut over that, and undo of a later take disconnected the device.

**Cause.** Both compared the device's empty `sender_id` with a take that names no sender, and did not look at `active`.

**Fix.** One function says whether a device plays a take.

**Test.** `nmos_registry.Orders.AreNotUndoneOverAStreamThatTheDeviceCannotName`.
