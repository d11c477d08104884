# IS-05 answered 500, and takes were rejected, for causes that pass

Found by a model that tested NMOS and had written none of it, and by one that traced why the NMOS suites failed by chance.

| How it showed | Cause | Fix |
|---|---|---|
| For 0.1 s after a node's stall, a take was rejected with "no path carries". | A stall of 160 ms drops a process's links. | A salvo that would be rejected whole for want of a path waits up to 0.6 s, if a link has just gone down. |
| A swamped node refused a disconnection, which would have relieved it. | Every route counted as more work. | A route that only disconnects is not refused for overload. |
| Those, and a node out of contact, got 500, on which controllers give up. | The node could not tell one rejection from another. | The registry marks a rejection as transient where it makes it, and the node answers 503. |
| 500 at once for a spare that another node had just left, or after 1 s with slow disks though other spares were free. | The node chose by its last grant, and tried once. | A request that fails whole for want of a spare is tried once more, when the node knows more. |

A first trial chose 503 by the words of the reason. Counting a spare as busy for as long as the node's own timelines name it was considered and not built: every quick change of stream would then take a second spare, and erase the stream that this remembers.

**Cost.** A take over a link that has really just failed is rejected up to 0.6 s later. "None free" comes up to 1 s later on a node that has lent a spare.

**Tests.** `PassingRefusal`, `nmos_node.OnlySpare`.

**What the fix broke.** A model that tested it found that a receiver was free between the two tries. A later activation or cancel got 200, and the second try then overturned it. It now stays busy. See `nmos_node.AwaitedSpare`.
An operator's take during that wait, of up to 1 s, still goes first: the activation has not been answered by then.
