# A drain acted after its look-up had got 404

Found by a model that tested the core and had written none of the code.

**How it showed.** A look-up 50 ms after a router's drain got 404, and the router then drained.

**Cause.** A drain is judged before it is submitted, and until then its replica did not count it as open. So are an `apply` and a save of current
routes.

**Fix.** All three are open from when they come.

**Tests.** `editions.RouterDrain.IsNotCalledUnknown*`.
