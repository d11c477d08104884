# Bookings

## The problem

A buyer's trial booked tomorrow's match as a scheduled take. That take held its link from the moment it was accepted until long after the match, so today's take was refused, and so was a second match.
A lock tonight cancelled it, and it needed `--force` while the truck was off. All three follow from what a cue is: a take on a timeline, which nodes hold, locks stop and admission counts.

## The options

| Option | For | Against |
|---|---|---|
| Give cues an interval, and admit by time | One concept. A cut-off node fires it | Every rule about timelines (locks, undo, swaps, adoption, recovery) gains a case for takes that do not count yet. The accounts are one tree for each flow, with no time in them |
| A scheduler outside the registry | No change to the log | It cannot refuse a take, and needs its own durability and failover |
| **A record in the log, which the leader turns into salvos 2 s ahead** | Nodes, locks, the as-run log and the judge see only ordinary salvos | It needs a quorum and contact with the node at the due time, or it is late |

Only the third was built.

## Decisions

- **Exactly once.** A booking's salvo ids are its serial and a count, which rises only when the log holds the last one. The salvo goes straight into the leader's own queue, which ends with its term.
  Sent through the request tracker, it could be forwarded to a new leader that had meanwhile closed the booking. `EachStepIsTakenOnce` kills the leader around both moments of both edges.
- **What happened is stored**, since the history forgets after 50,000 salvos, which is minutes on a busy plant. Each entry holds the whole booking, so one thing at a time is under way for each.
- **Tried before it is sent.** A dry run each second leaves one reason on the booking. Forcing the take was the other way to start with no truck, but it cuts to black, and passes drains and overload too.
- **A lock at the due time is final**, where an absent source is not. Otherwise an unlock would cut the programme by itself.
- **A take is warned of a later booking, not refused.** It has no end, so refusing it would make a link useless from the day that it was first booked, which was the fault to be cured.
- **No pre-emption.** What is in the way may be a match that overran, and may have been routed before the booking existed, so nobody was warned. Naming it early leaves the choice to a person. An option to pre-empt, under the right to override, would fit in `BookingSteps::start_take`.
- **Two ways to count unbooked load.** A take reads the flows' trees, and only on booked links that could be full. The list and the metrics walk every route, which is exact, and names the destinations.
  The quick count errs in two ways: it may warn a salvo whose routes free room only together, and it misses a forced route whose path is down. The list shows the truth in both.

## Figures

`bench/booking_times.py`, once, in a build at `-O1` on a busy machine. Every booking has ten routes on one nearly full link, which the takes cross. Each figure is the median, and the worst of 40 (of 5 for the command), in ms.

| Bookings | Take | Book | List a day | `/metrics` | `fabric bookings` |
|---|---|---|---|---|---|
| none | 4.7; 16.5 | | | | |
| 1 | 4.4; 9.7 | 3.2; 7.8 | 1.3; 4.4 | 1.7; 4.7 | 18; 20 |
| 1,000 | 8.4; 25 | 18; 31 | 71; 90 | 75; 89 | 215; 222 |

With 1,000, a take was 12.5 and 36 ms before the quick test counted the flows that it frees. One that is warned or refused still sweeps every booking on the link.
The list and the metrics work out every booking's paths afresh, so with many they are written on the background thread.
On a full link with a link offset of 200 ms, one booking followed another 400 ms late, in simulation.

## Not done

- A scheduled take still holds its room from when it is accepted.
- A route on the booking's own destination counts as in its way, since a link must carry the old flow and the new together.
- Bookings count links, not CPU time. `apply` and `drain` do not refuse a change that spoils a booking. It shows `trouble` after an `apply`, but a drain shows only when it falls due.
- No booking repeats, spans regions, or is all or nothing.

## An independent check

A model that wrote none of this ran real processes, in a build from before the release, and read each output's picture from its RTP. The faults are as it found them. Each was shown by a run that passes without its trigger.

| Kind | Fault |
|---|---|
| wrong media | A take in a booking's last 2 s plays, and is then cut to black by the end. |
| | A booking that is `missed` for a lock still disconnects at its end, if the output has the booked source. |
| | If a cue on the end's frame fails, the booked source stays on air, as "it had other sources by then". |
| | A `--then` source that needs the booking's own room is accepted with no warning, and never plays. |
| | If the `--then` source dies in the last 2 s, the end is 6 s late. |
| lost | A restore during a booking that began after the backup ends it, as "switched by hand". |
| wrong answer | After a restore, one that was on air at the backup, and has ended since, is `missed`. |
| | `book` with the same id and a relative start is `rejected`, though the booking stands. |
| | An `apply` that removes the `--then` source raises no `trouble`, and the black has no reason. |
| | An `--end` with no date, which the clocks skip or repeat, is guessed in silence. |
| other | A user who may not override can stop another's booking, by cancelling its salvo in the 2 s before it. |

Four of these lie in the 2 s between sending a salvo and its frame, and three concern `--then`, which is not admitted as the routes are.

Starts and ends cut on their frames through a leader's kill at each moment of sending. After every process was killed for 10 s, what had fallen due cut within half a second of the plant's return, and what had wholly passed was `missed`.
Locks, absent sources, revoked and narrowed users, a claimed name, clashes, a restart with a reordered file, dated times on both nights of the clocks' change, and odd names all did as the manual says.
On a full link with a link offset of 400 ms, one booking followed another 640 and 720 ms late. The console was not tried.

One batch of eleven plants on four CPUs lost many frames, and was repeated in smaller batches. In that batch the failed cue did not show its fault, which was not traced. It did in both later runs.

## What the check changed

The end had been taken for settled once it was sent, or once the timeline forecast another source. It is now judged until it has cut, and closed only on what plays.

| Fault | Cause | Now |
|---|---|---|
| A late take is cut | Nothing looked at the end again in the 2 s after it was sent | The leader cancels an end that would displace another's source, and sends it afresh for the other routes. If that is too late, it puts the take back |
| A failed cue leaves the booking on air | The end was closed on `wanted_at`, which counts takes that have yet to cut | It waits until the timeline's base has left the booked flow |
| A missed booking disconnects | The end compared only sources | With no cut at the start, it releases only what was put on during the booking, and nothing after a lock |
| `--then` needs the booking's room | The disconnection closed the end | `then` is tried for 2 s and a link offset after it, unless the next booking has that level |
| The end is 6 s late | A failed end rested for 5 s, as a start does | It disconnects at once |
| `--then` is removed in silence | `route_after` reads an unknown source as none | It is `trouble`, and the end's reason |
| A restore ends a booking | Its salvo counted as a hand's | It does not, and a route waits until the restore has cut there |
| A restored booking is `missed` | The backup had only terms | It has each settled start. One that began and ended after the backup keeps its record, if the replica still has that |
| A resend is rejected | The command resolved `1h` afresh | It resends with the booking's times, if the words meant those when the id was first used. After a `rebook` has moved them, it is still rejected |
| A time of day is guessed | Only dates were checked against the clocks' changes | A coming time of day is checked with its date. No test in the repository covers this |
| Another's salvo is cancelled | `check_cancel` asked only for the destinations | It asks for the right to override |
| A gateway prefers a main with no sound | A level with no track is filled with silence, which counted as sound | Only levels that a track feeds count |

In simulation at 25 frames/s, a take 160 ms or more before the end left the other routes' ends on their frame. At 120, 80 and 60 ms they were 40, 80 and 160 ms late, since the whole salvo is cancelled.
The log's partial cancel would spare them, but it acts only with a node setting, and does nothing when it is near. A take that only a node could order against the end, with "cut if it still plays this", would close the last gap, at the price of a new rule in every node.
Of 30 takes 46 to 75 ms before the end, 4 were cut, and were back 80 to 280 ms after it. On a full link, `then` came 520 ms after the end. When its source died 1.4 s before, the disconnection came 1,120 ms after, nearly all of it the second that a take has before it fails.

Later, the leader was made to cancel an end whose `then` is reported absent, so the disconnection comes within 200 ms. A dead node is not known to be so for 4 s, and a shorter guess would cut to black from a sound source.
A restore first aired the backup's route and left the booking to put it right. It now applies the backup's bookings to its routes beforehand.
At first that ignored the backup's locks, and so locked an overrun on black. It also kept only a booking that was still on air, so after a take by hand the backup's route aired for 5 frames. To route every booking that is due would have aired an absent source, or had the restore refused for room, so those still wait.

The check's own scripts for these twelve pass on real processes, once each. Its other three finds are in [the page on fallbacks](fallback.md#an-independent-check).
