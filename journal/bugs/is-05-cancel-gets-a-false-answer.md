# An IS-05 cancel got a false answer

Found by a model that tested NMOS and had written none of it.

| How it showed | Cause | Fix |
|---|---|---|
| A scheduled activation got 504 as disks stalled. Its cancel got 200, and it cut. | The node cancelled only what it had seen on record. | It remembers an activation with no verdict, and asks the registry to cancel that. |
| A late cancel got 500, which means that nothing changed, yet the receiver was put back. | Every refusal was 500, but a late cancel is on record all the same. | It gets 504, with the salvo to look up. |

The first lasts only for the node's run. The second has no test of its own, since it needs a cancel within a fraction of a second of the frame.

**Test.** `nmos_node.Cancels`.
