# Changes beside a process that is cut off or behind

**The problem.** A node lost its control connections and played on. The core routers were then replaced as the manual says, in two changes. Both were accepted, and the node
was black for 309 of the next 322 frames. It finds paths in the edition that it has, which lacked the new links. Draining the old routers did the same.

The check had two faults. It took a stale process for a stopped one, and so judged its routes only as they would be once it was back. And it found paths on one map, where each process has its own.
An earlier fix had added one case, for a router that lacks a new source.

| Option | For | Against |
|---|---|---|
| Flood each edition over the trunks. | The change could go ahead. | An edition can be megabytes, and trunks lose datagrams. A process that cannot get a port stays behind anyway, so a check is still needed. |
| Refuse every change of links while any process is stale. | It is a few lines. | One dead node would stop all maintenance. |
| **Follow each route's joins hop by hop, by what each process knows.** | It refuses only what would go black, and replaces the earlier case. | It needs each process's edition. |

Each report now says how many links and flows its edition has, which is enough, since tables only grow. Whether a process is running is taken from its links, which its neighbours report, and not from its contact with the registry.
So a dead node holds up nothing. The same walk finds a join that would circle between two routers whose maps differ, and a drain of the last plane of a source that is cut off.

**A wrong guess.** We first meant to take a process that a replica has never heard to be on the first edition. Once its first routers had been replaced, its routes would then have seemed black already,
and nothing would have protected them. Such a route is now tried with the fewest links that would let it play. That can refuse a change which was safe, until the process is back.

**Not checked.** The walk checks a path and its delay, but not the capacity of a path that only a laggard would choose.

**Tests.** `editions.CutOff` and `editions.RouterBehind`.
