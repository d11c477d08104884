# Stopping an all-or-nothing salvo, and what else a lock met

Runs are simulated.

## A lock split a salvo that required all its routes

The independent check's seed 943: a lock came 240 ms before the frame, just after an overload, and two of five routes cut and stood.
The margins were wide, so the lock counted as too near and every take became `closing`. Each closing take was then decided alone: those that cut stood, and
those that missed were withdrawn. With no lock, the three would have been rescheduled. So the lock made a passing split permanent, at destinations that it had not locked.
Reading found two more ways: a lock on a salvo that was partly on air stopped all the rest, and one within 2 s of the frame withdrew the plant's own routes while a third party's went ahead.

| Option (judged on paper) | Verdict |
|---|---|
| Withdraw everything, however near | `take` and then `lock`, the commonest pair, would flip every picture back. |
| Let the salvo go on, and reschedule even the locked take | It cuts through a lock, perhaps a minute later. |
| Keep every take closing, and withdraw all if any misses | A miss at some other destination undoes a salvo whose locked take has cut. |
| **Only the locked takes are closing, and the rest wait for them** | If they cut, the salvo goes on whole. If one misses, one entry withdraws all, and what had cut is put back. |

The price is that the other routes may be on air for about 150 ms before they are put back. That needs both a miss and a lock or cancel at the last moment.
Once a cut has been settled it cannot be put back, so from then on a lock stops only its own take, and says so.

The search had never drawn this: it needs one salvo in ten, a lock within a frame, and a miss. The theme `all-or-nothing` aims all three at one frame. The judge now
accuses a salvo that was stopped in part, and a lock's reply that says it stopped a take which cut.

## A take aired through a lock when its node restarted

A take was accepted for a node that had just died, and a lock made it `closing`. The node came back within the second that the leader waits for it, knew nothing of
`closing`, and started on the take as on any whose frame has passed. The take now carries the flag in any timeline that is sent, and a node that starts leaves it out.
No push is sent for the flag, because a running node never fires without a frame from the log.

More came out of reading the same code, and of the new themes:

- A lock that was sent again was answered without waiting for the nodes.
- A closing take that had cut could not be settled behind an earlier one that kept missing (81016695). The answer waited 2 s, and a restart then withdrew a take that had been
  on air all that time. It now goes back to `accepted`.
- A take that is wanted again can cut just as the leader, going by an older report, gives it another frame. Its node kept silent, so the record had the wrong frame. It now speaks.
- An undo of a take that had not yet cut passed over a scheduled one that was placed before it but not yet due, and so went back to the wrong source (83009108).
- A restarted node reports its route while it is still fetching it. The leader took those flows to be near at hand, and split a salvo (72073929). A flow now counts only once it has come.
  If the node dies just before the request, no replica can know (73003946). The judge now excuses that miss.

## Three seeds in which the judge was wrong

The known fault said that after several undos the history could disagree with what played. The history was right each time.

| Seed | The judge's mistake |
|---|---|
| 70001278 | It worked out undos in the order of their answers. A paused replica answered an undo after the undo of that undo. |
| 70118674 | An undo never played, so no output showed its source. The judge took that source for a cancelled take's, since one had asked for it too. |
| 81004944 | An undone take never played, and the judge looked for what played before the last frame named for it, by when a later take had cut. |

## A cut that was logged as `replaced`

Reading did not find this one. The independent check's record did. Take A missed, B cut on one of its levels, and C was cancelled too late and fired. A then cut on its new frame, before C's
repair. It put B's level right as well, though only its own levels were recorded, and the repair had nothing left to do and was logged as `replaced`. A take now leaves alone
the levels that a later one has had.

The theme `crowd` puts up to twelve takes, with cancels, a lock and undos, on one destination within half
a second, while its node and the leader are paused. It found only more of the judge's mistakes over undos that never played.
