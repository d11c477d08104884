# The first of several dead routers to come back was overloaded

Found by a model that read the code, and shown by another in the simulator.

**How it showed.** Of three ways, the two shortest were down. Four takes were accepted and played over the third. The second way, which has room for
two, came back and drew all four.

**Cause.** A take had to fit the links that were up, and the plant with every fault mended, but not the states in between.

**Fix.** It must fit with each choice of the dead routers and links back. That is exact for up to four of them. Past that, the whole plant and the 14 smallest choices
that draw flows are tried. At first any 14 were, so dead routers that were on no shortest path used them up. At most 63 choices are looked at.

**Cost.** A take that fits now, and fits the whole plant, can be refused for a state that may never come. While some link could be short of room, a
replica keeps up to 16 copies of its accounts.

**What is left.** If more than 14 choices would each draw flows, one of the rest can overload a link. Each choice is a copy of the accounts, built on the
replica's thread whenever a link changes, so trying all would cost the lead. One bound for all choices, which counts a flow on every link that it might cross,
was worked out and not built: with a whole plane down it puts every flow on every link of that plane, and so refuses takes that play well.
Keeping every single return that draws flows was then built, and passed the test below. But on Larkspur with random routes, on a busy host, a copy took 8 to 20 ms:
with 20, 30 and 39 links down the replica was held for 295, 285 and 218 ms, against 227, 170 and 130 ms. On a larger plant nothing would bound that, so it was not kept.
A new failure still moves flows to a detour that nobody has checked.

**Tests.** `registry.FullLinks.RoutesFitWhicheverDeadRouterComesBackFirst` and `RoutesFitWhicheverOfManyDeadRoutersComesBackFirst`.
What is left has an alarm: `TheFirstOfManyDeadRoutersToComeBackHasAnAlarmIfItIsOverbooked`.
`registry.FullLinks.KnownIssueTheFirstOfManyDeadRoutersToComeBackIsOverbooked` asks for no overload, and is expected to fail.
