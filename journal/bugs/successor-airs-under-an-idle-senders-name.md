# A successor aired under an idle sender's name

Found on real processes by a model that tested the clients and connectors, and had written none of them.

**How it showed.** A source's sender was disabled, and stayed registered. Another device was pointed at its port, and registered 100 ms after its first packet. It aired under the source's name for good.

**Cause.** The look-up came in those 100 ms. It took the idle sender for the port's owner, and a sender that has been admitted is never judged again.

**Fix.** While its own sender is inactive, the registry has given no verdict. A newcomer from the same host plays after 2 s, since some devices never register as active, but only until a rival shows.

**Cost.** The node reads all the registry's senders in every round, for as long as such a newcomer is undecided.

**Test.** `nmos_node.IdleSender`.
