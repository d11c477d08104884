# Five faults of salvos that wait

Arming and the route budget both make a salvo wait before it has a frame. A tester who wrote neither found these on real processes, by sending
a second request during that wait, and comparing with 0.6.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A forced salvo that required all cut 12 frames apart, beside a stalled node. | A forced take of an absent source was not armed, and a stalled node's links go down, which looks the same. | It is armed, and its nodes are asked only for the media that can come. | `Arming.ForceExcuses` |
| A lock sent 20 ms after a take held the old source. | It passed any take that had waited 100 ms for a node, so as to stop cues in time. | It passes an armed take only if it has a cue or a rescheduled take to stop. | `Arming.ALock` |
| At a node 400 ms behind, a lock withdrew the take before it. | That node got the salvo's frame, and was sure to miss it. [The earlier fix's test](lock-drops-take-at-slow-node.md) used 300 ms, which is now waited for. | A node that is measured to be so far behind gets a later frame again. One that has stalled keeps the salvo's. | `SlowNodeLock` |
| A cue cut, and then salvos that were sent before it undid it. | It was exempt from the budget, and so passed those that were held. | A near cue lets them go first, as a lock does. | `RouteBudget.ASalvoThatIsHeld` |
| After one salvo of 20,000 repeated routes, other clients' big salvos got 503. | Each repeat was charged to the node, 10 s in all. | A salvo costs no more than switching every destination once. | `RouteBudget.OneSheet` |

**Still open.** A cue waits behind an armed salvo for the same destination, and is refused if its frame passes meanwhile (`Arming.KnownIssue`).
If it went first, the earlier salvo would undo it.

## A path that has only just gone down

A burst of loss or a stall can silence both planes' links until they count as down. Takes were refused for want of a path, though it was back within about 0.3 s.

| Option | Outcome |
|---|---|
| accept such takes | Not built. One from a node that has died would fail later, where it is refused today. |
| wait until the path has been down for 0.5 s | Chosen, for a take that names no frame. The time was reasoned, and no other was tried. |
| let cues wait too, while their frame allows | Two seeds still refused a near cue. So a cue is accepted with a warning. |

The replica records when each link went down, and waits only if those links would give the route a path. Before, 4 of 1,000 `burst-loss` seeds had the refusal. The tests are `BriefOutage` and `drills.seed-10500000956`.

Routers with a small part of the CPU time that they need lose their links for longer. The refusal is then true, but names the effect and not the cause (`drills.KnownIssue.starved-routers-lose-links`).
That may be what one real run of `small-national` met, but its logs were not kept.
