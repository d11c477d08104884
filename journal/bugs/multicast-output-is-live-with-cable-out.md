# A multicast output was `live` and `both` with its cable out

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A node's red interface lost its carrier. No packet left by it, and after 3 s its multicast outputs were `live` and `both` again, for good.

**Cause.** An output counted as unsent only after a failed send or unanswered ARP. An interface with no carrier drops packets and reports success, and a group has no ARP.

**Fix.** A node reads each plane's carrier once a second. Without one, a group in that plane is unsent. So is a host, if the plane names its `interface`.

**Cost.** One more look at the host's interfaces each second, off the media thread.

**Test.** `TwoCables.NothingCountsAsSentByAnInterfaceWithNoCarrier` in `runtime_test`.
