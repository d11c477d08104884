# The first of several dead routers to come back was overloaded

Found by a model that read the code, and shown by another in the simulator.

**How it showed.** Of three ways, the two shortest were down. Four takes were accepted and played over the third. The second way, which has room for
two, came back and drew all four.

**Cause.** A take had to fit the links that were up, and the plant with every fault mended, but not the states in between.

**Fix.** It must fit with each choice of the dead routers and links back. That is exact for up to four of them. Past that, the 15 smallest choices and
the whole plant are tried.

**Cost.** A take that fits now, and fits the whole plant, can be refused for a state that may never come. While some link could be short of room, a
replica keeps up to 16 copies of its accounts.

**What is left.** A new failure still moves flows to a detour that nobody has checked.

**Tests.** `registry.FullLinks.KnownIssueRoutesFitWhicheverOfManyDeadRoutersComesBackFirst`, expected to fail, and
`registry.FullLinks.RoutesFitWhicheverDeadRouterComesBackFirst`.
