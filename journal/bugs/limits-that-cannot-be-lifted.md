# Limits that cannot be lifted

The manual states these. Each could pass for an excuse, so here is why no fix is possible.

| Limit | Why |
|---|---|
| Two bad disks of three can lose a change | A change is acknowledged from two disks, so that one replica may be down. If those two forget it, it is nowhere. |
| A forced recovery loses salvos and cancels, and lets a resend cut again | It is asked for when the disks that held them cannot be read. What the nodes play is kept. |
| A resend of a very old id cuts again, and the history ends | Ids are the client's own and have no order, so only an endless store could know them all. |
| A cancelled take can air at a node that is cut off | The node cannot tell a cancel that it missed from none, and it must fire what was committed. No answer says that it was stopped. |
| `host_within` and `locked_within` are believed | A clock that is steadily out gives the same stamps as a right one behind an uneven or slower path, as for [asymmetry](what-no-exchange-can-see.md). |
| A third party's `active` is its own word, and other controllers pass a lock | The fabric neither sees its output nor stands between it and other callers. Its status is always `unverified`. |
