# A link that was being measured was believed

Found by the seeded search (seeds 2700001877 and 7200006029). Both show in 0.6.0.

**How it showed.** A venue's step that came back played out of step, for 1 to 5 frames, in two ways:

- One uplink was just back from a long cut, and the blip fell inside a cut of the other.
- The only working uplink grew by just the step, so one way stayed on time. We had listed that as an assumption.

**Cause.** In the first, the unmeasured link's confirmation leant on the other links that join its ends, which were cut. In the second, the core router saw the late messages, and testified.
The link was then measured afresh, and the path came back during its warm-up. That made its tolerance milliseconds wide, so the slip was excused as a change of path, before the frames were due.

**Fix.** A link that is not measured proves nothing: its confirmation is void, and it excuses no slip.

| Option | Result |
|---|---|
| Lean, unless the other plane has just stopped confirming. | A route on one plane cannot tell. Seed 2700001877 misaligned with two. |
| Judge the raw delays during the warm-up. | Not tried. It needs a second step detector, with no rate to go by. |
| **Void it.** | Neither misaligns, nor did any of 6,000 fresh seeds with such faults. The rule that the clocks around all hear one root is gone. |

**Cost.** Two-clock sound with no other way is muted until the link is measured, and the frames from before have played: about a second. In `router-loss`, routes on red alone lose 44 more frames of 100,800.
It also muted 6 frames when a change added a shorter way to both planes, beside a link offset of 1 s. So an added link now stays down until it confirms, for a few seconds at most.

**Guessed wrongly.** That the second could not be measured, since a queue one way looks the same. That is so, but lasting lateness is muted in both. A trace of the testimony showed it being taken back.

**Tests.** `drills.blip-beside-a-new-link-on-one-plane`, `seed-2700001877`, `venue-steps-as-its-path-grows` and `replant-adds-to-both-planes`.
