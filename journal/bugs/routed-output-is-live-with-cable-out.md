# An output through a gateway was `live` with its cable out

Found by a model that tested the fixes and had written none of them.

**How it showed.** A plane stated an address but no `interface`. Its cable was pulled, no packet of a unicast output left, and the destination stayed `live` and `both`.

**Cause.** Such a packet may leave by another interface, so the plane's carrier was not held against it, and only the receiver's own ARP was looked at.

**Fix.** Once a second, off the media thread, a node asks the kernel by which interface it would reach each receiver, and whether that has a carrier.
Reading the main routing table would have been shorter, but hosts on two networks often route by source address.

**Cost.** Four system calls a second for each receiver's host and plane.

**Tests.** `Gateway` in `launch.two_networks`, on real processes, which fails without the fix, and `TwoCables.WhatGoesThroughAGateway*`.
