# What may be playing

The log says what each destination is wanted to play. Eleven bugs came from taking that for all that it could be playing. Each caller had its own test, and each test lacked a case. There are now two questions,
and one function for each.

| Question | Function | Asked by |
|---|---|---|
| Does the log have all that this node holds? | `standing_of`: no quorum, estranged, unadopted, or known | `apply`, `drain`, backup, export, save, locks, look-ups, cancels, status |
| What may this destination play? | `PossibleRoutes`: its base, its takes, its withdrawn takes, and what it plays until it is put back | `apply`, `drain`, admission, undo, a saved salvo at a lock |

## A node that is away since a forced recovery

| Design | For | Against |
|---|---|---|
| Refuse all upkeep, as for an estranged node | One line | The dead replicas could not be replaced, nor the dead node removed |
| Warn | Refuses nothing | The output still goes black |
| Try every source on each of its destinations | Exact | Sources times destinations, and they would overbook every link together |
| **Refuse what removes a source that fits it, or changes such a source's path to it** | Cheap, and never harms it | It also refuses to drain a router that it could have done without |

A restore also has every node adopted. If that had the same effect, one switched-off truck would forbid backups after every restore. So the epoch records whether it began from a log that had a quorum and no estranged node.

A request whose id the log lacks may be a resend of a salvo that only that node holds. Rejecting it and stopping the node's copy would cancel an acknowledged cue because its client was careful, and the cue would still cut if the node
stayed away. So the leader records nothing, and the request ends `unknown`. It remembers the call, which could otherwise be accepted on a later try, after requests that had followed it.

## Old logs

The checks that run as an entry applies could not change, or old logs would replay differently. New refusals are therefore made before the entry, and again by the leader if a timeline has moved. Each new rule of applying hangs on a new field.
