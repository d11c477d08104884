# A node did not start while one plane's interface was missing

Found by a model that tested the clients and had written none of them.

**How it showed.** With blue's card gone, a restarted node exited with 1, so red was off air too.

**Cause.** A plane's address was allowed to be absent, but to bind a socket to a missing interface was fatal.

**Fix.** Such a socket is bound to an interface number that does not exist, so nothing leaves by another way. It is opened again when the interface
comes, like one whose interface was deleted. If the host has the address but no interface of that name, the name is a mistake and the start still
fails.

**Cost.** None.

**Test.** `test_a_node_starts_while_an_interface_is_missing` in `tests/app/launch/two_networks.py`.
