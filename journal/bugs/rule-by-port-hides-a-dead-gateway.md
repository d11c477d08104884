# An output that a rule routes by its port stayed `live` behind a dead gateway

Found by a model that tested the outputs and had written none of them.

**Cause.** The node asked the kernel for the route by addresses alone, and so watched another gateway than its packets took.

**Fix.** It asks with the protocol, both ports and the DSCP. A rule that goes by a firewall's mark is still not seen.

**Test.** `TwoCables.WhatARuleRoutesByItsPorts`.
