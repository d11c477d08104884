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
| A dead registered node gets 12 s more after each restart or loss of the quorum | No heartbeat can be taken meanwhile, so a node that went on sending and one that died look alike. To drop both would lose a live one's registration. |
| Two clock steps under 4 us can add up, and noise can hide a step from one message | Their stamps are those of [noise with no step](what-no-exchange-can-see.md#steps-that-noise-hides). |
| A path that grows one way by twice a step, at the same moment, hides that step | Its stamps are those of a path that grew alike both ways, which must play. `Asymmetry.LimitThatComesWithAStepOfHalfItsSizeIsNotSeen` is expected to fail. |

These could be changed, but give no wrong answer and lose nothing that was confirmed.

| Limit | Why |
|---|---|
| A near take stays `accepted` after `apply --force` removes its destination | It was accepted, and may have cut. It is shown as `unconfirmed`, with the reason, and never as cut or as cancelled. `--force` is for a node that may never say which. |
| A backup holds no scheduled takes or drains | It does not claim to. A restore cancels the scheduled takes that the replica holds, which its preview says and their look-ups then show, and it leaves drains alone. What only lost disks held is lost as in a forced recovery. |
