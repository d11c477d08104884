# Nothing enters the log unless it applies

## The problem

A salvo of 45,000 routes to one locked third-party receiver, with `override`, ended all three replicas, and again at each
start. Its entry was too large, so the leader swapped the result for a bare refusal, but kept the list of overridden
routes, which now pointed past the end. Applying it threw. Reading the same lines showed a worse fault: the refusal also
kept its orders, so a salvo that was answered `rejected` could be handed to the device.

## Options

| Design | Verdict |
|---|---|
| Clear the two lists | Mends this input only. Other places in `State::apply` throw, and a stored folder stays dead. |
| Apply each entry to a copy of the state first | Exact, but the copy includes the history's index, on the path of every take. The leader's state also lacks the entries under way, so the trial would prove little. |
| Catch the exception and go on | The state is half changed by then, and the courier and the NMOS ledger read the entry afterwards. |
| **One check that changes nothing, and a void entry** | Chosen. |

`flaw_in` runs before an entry is proposed, and again before it is applied. A flawed entry is rewritten in memory to one that
changes nothing, before any part of the replica sees it. A request keeps its id, as refused. The verdict depends on the log
alone, so replicas agree. A later format still stops the replica, since skipping what it cannot read would be a wrong answer.

The risk is that the check and `State::apply` drift apart. A test applies 20,000 random entries, with ids and lengths as often
wrong as right, and requires that none throws and that the state still passes through a snapshot.

Locks, saves and changes to the plant had no size check at all: the log refused them silently, and the client got `unknown`.
They now share the one in `Leader::propose`. NMOS changes are checked as they are queued; the ledger reaches its verdicts
without throwing, so no stored batch needs to be made void.

## Requests as a variant

Ten verbs shared one struct, in which `revision` was a saved salvo's, a judgement's or a catalog's digest. Each verb now has a
type. The stored message is unchanged. Routes and the frame stay in the envelope, since five verbs use routes and the planner
treats three of them alike.
