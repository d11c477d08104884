# After a forced recovery, the registry spoke for a node that it had not heard

Found by a model that tested the operator's tools and had written none of them. The last row was found by one that tested the history.

| How it showed | Cause | Fix |
|---|---|---|
| `apply` removed, and `drain` gave up, a source that a locked output played. Backups and exports had its old route. | They asked only whether nodes were estranged. | They ask for [the node's standing](../what-may-be-playing.md). |
| A look-up and a cancel got 404, and the salvo cut. | The same, and the cancel changed nothing. | Both say `unknown`. The cancel is kept with the node's record, and applied as it is adopted. |
| A resend was recorded as `rejected`, could not be cancelled, and cut. | Adoption added the node's take to the rejected record. | No such rejection is recorded. If the salvo goes ahead elsewhere, adoption stops the take that was called rejected. |
| An emptied registry accepted a lock that its node was never given. | Locks were not checked. | Locks and unlocks are refused for an estranged node. For an unadopted one, a lock is `unconfirmed`. |
| Cancels stayed `unknown` after the dead node had been removed. | It awaited adoption for ever. | The leader adopts nothing from it. |
| A replica with no quorum advised `fabric recover`. | It had applied none of its log, so every node looked estranged. | The quorum is tested first. |

**Cost.** While such a node is away, backups are refused, and a take for it alone ends `unknown` after 2.5 s where it was rejected at once.

**Tests.** `UnadoptedNode.*` and `EstrangedNode.*`.
