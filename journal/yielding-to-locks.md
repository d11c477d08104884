# A saved salvo meets a lock

A saved salvo often names routes that it does not mean to change, so a lock on one of those should not stop it. But the lock may go before the
salvo's frame, or an override may put other sources there. So its take must stay, and must never change a locked output.

## The problem

In 0.6.0 the node knew nothing of locks. The registry kept from it any take that might change a locked output, and so every entry forecast that again,
over all the ways in which the takes before it might cut, miss or be cancelled. When the answer moved, it had to guess why: an override costs the salvo one
route, while the loss of the override that it had passed by stopped it whole.

Models that had written none of it found faults in six rounds of fixes, most of them made by the round before. Each added a flag or a case.

| The forecast | Went wrong when |
|---|---|
| took every earlier take to cut | an override missed, and the salvo changed the locked picture |
| kept the take from its node | a slow lock came after it had aired, and the node forgot that; or takes on both sides waited for each other, and the output refused all after 256 |
| blamed whichever entry moved it | overrides were scheduled away and back, and one was cancelled |
| waited for a take that the lock had met | its node was silent, or the quorum went, and the salvo was split |

Four faults were still open, and no further case could close the one that needs no quorum.

## The options

| Option | For | Against |
|---|---|---|
| Store the supporting take of each level | Closes one of the four | More state for the same forecast |
| Decide just before the frame | Always judges what really plays | A scheduled salvo could not fire without a quorum |
| Let the node fire the take if it changes nothing | History would say `cut`, as before | A take that fires replaces an earlier override that missed, which is then lost |
| **Decide once, and let the node skip the take** | Needs no quorum or forecast afterwards | A scheduled override can no longer let a salvo pass |

The later of the two entries gives the verdict. The route passes if it names what plays, counting takes under way that are not known to have missed.
Its take then `yields`: it stays on the timeline and sets nothing. 276 lines of forecast, three flags, two kinds of amendment and the node's memory of
withheld takes went.

**The cost.** If the take that a salvo passed by misses after all, the salvo goes ahead without that route, as it does after an override. 0.6.0 stopped it
whole, but only with a quorum and a node that answered. That has since been [treated as a bug](bugs/whole-salvo-passes-by-a-missed-take.md).

## Wrong guesses

- **That the node should skip a take if it holds a lock, and an unlock need only clear that.** A node that is down over the frame and the unlock would then
  start on the take, and undo the override. So the flag is the fact: an unlock clears it only on takes whose frames are still to come. A node that
  skipped such a take, having heard too late, reports a miss. `models/lock.pml` fails without either rule.
- **That an unlock is in time if it is asked for before the frame.** One seed in 20,000 sent it 5 ms ahead. The node had written that frame, so the take missed and split its salvo, with
  no fault. An unlock's entry now says from when it binds, as a lock's does, by its own nodes' delays and margins. Releasing the take and excusing the miss would have kept the route, but
  broken the promise that a salvo cuts at one instant. The cost is that an unlock in the last take time or so leaves the route as it is.
- **That the log can tell whether a skipped take was needless.** The seeded search showed an override that missed and cut 1.6 s later. The takes before the
  salvo's had set its sources, so the record said that they had played. The node now reports what it played as it skipped.
- **That every lock judges afresh.** The take now outlives an override, so locking again only to change the reason would have stopped the whole salvo.

The search's theme `saved` now draws silent nodes and lost quorums. Of its first 1,000 seeds, one showed the second guess. Four showed a gap in the judge,
which had never met an unlock between a lock and a salvo that came before it. The next 4,000 passed.

## Two smaller facts

**An early undo.** An undo's sources are fixed when it is accepted. If its salvo had yet to cut, a take could be scheduled ahead of both, and the undo then
went back past it. Making the undo wait only held that take up until its frame was past. Working the sources out as it cuts would leave nothing to fetch
or admit beforehand. So that take is refused, if it shares a level with the salvo. The window is the salvo's own take time.

**A third party's refusal.** A 423 or 5xx stopped an all-or-nothing salvo once it had lasted 0.5 s, which only the leader knew. Logging the first refusal
would cost an entry for each. It now counts if it stands 0.5 s before the cut, which every leader can tell. A deadline of 0.3 s was the first plan, but a
salvo that displaces another take is past stopping from 0.4 s, and a change of leader would have had only 0.2 s.

The deadline was looked at only when an answer came. A device that took 0.46 s refused at 0.53 s and again at 0.05 s, and the salvo cut in part. So would a
salvo at once, with a device that takes 0.1 s. A refusal now also counts if another call as slow would end too late. A timer would have had to take back a call
under way, which might yet succeed. The cost is that a slow device's one passing refusal stops a salvo that a repeat might have saved.

## Three false accusations

Another model's 3,250 fresh seeds of `saved` gave three failures, and the plant was right in each. They are in `tests/drills/found`.

| The checks assumed that | But |
|---|---|
| a scheduled take is wanted from its frame, or never | one that yields is wanted only once the log holds that a node fired it unawares, and a missing override before it holds that up |
| an accepted route is an activation | an unscheduled one that passes a lock never reaches its node, which may be dead |
| a cancelled route shows that the cancel was in time | one that yields ends `cancelled` by itself |

With faults planted, the judge caught a take that did not yield, a false `done`, and an unlock that released a take after its frame. It did not catch an unlock
that released nothing, until it gained `not_released`.

A fourth is open. A cut-off node fires a take that the lock has cancelled, and then the yielding one, which puts the locked source back. Its record truly says that it cut,
and the judge calls that `cut_through_lock`. `drills.KnownIssue.seed-77000001766` is expected to fail.
