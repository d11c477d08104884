# An output through a gateway is `live` with its cable out

Found by a model that tested the fixes and had written none of them.

It is open.

**How it shows.** A plane states an address but no `interface`. Its cable is pulled, no packet of a unicast output leaves, and the destination stays `live` and `both`.

**Cause.** Such a packet may leave by another interface, so the plane's carrier is not held against it, and only the receiver's own ARP is looked at.

**Not built.** The node would have to ask the kernel for each receiver's route while a plane is unplugged, off the media thread. Naming the plane's `interface` avoids the fault.

**Test.** `TwoCables.KnownIssueWhatGoesThroughAGateway*` in `runtime_test` is expected to fail.
