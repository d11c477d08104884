# The first of several dead routers to come back can be overloaded

Suspected by a model that read the code, and shown by another in the simulator. It is open, and no fix was tried.

**How it shows.** Of three ways, the two shortest are down. Four takes are accepted and play over the third. The second way, which has room for
two, comes back and draws all four, which is 1.6 times its capacity. The simulated link drops nothing, so the test counts its packets.

**Cause.** A take must fit the links that are up, and the plant with every fault mended, but not the states in between.

**Test.** `registry.FullLinks.KnownIssueRoutesFitWhicheverDeadRouterComesBackFirst`, expected to fail.
