# A blip that left one late message played misaligned

These had been listed as assumptions. A model that tested the clocks, and had written none of them, showed them on real processes.

**How it showed.** A venue stepped for 9 ms while its uplinks were cut one way for 11 to 22 ms, or just after they grew by as much as the step. Frames played out by the step, as `proven`.

**Cause.** A blip makes one way early and the other late. With the early way cut or stalled, one late message was left, and it was taken for noise once later messages came on time.
In a reroute of the blip's size, every message fitted the old path or the new, and their order was not looked at.

**Fix.** A late message voids the link if the other way was lost or stalled just then. So does a cut one way beside a gap the other. And a link slips if a message takes the old path after another has crossed by the new.

| Simulated runs of six blips of 9 to 12 ms | Misaligned before | After | Frames that 50 runs mute with no blips, before | After |
|---|---|---|---|---|
| in cuts of 11 to 30 ms | 5 of 50 | 0 of 200 | | |
| and beside a router's pause | 7 of 50 | 0 of 190 | 383 | about 600 |
| in reroutes of the blip's size | 19 of 50 | 2 of 50 | 234 | 300 |

**What failed.** To void any link that loses two Syncs in a row muted routes that have one plane (`drills.router-loss`). Rules for loss alone left 7 of 200 runs, in which a paused router sent nothing that could be lost.

**What is left.** A blip that meets the outward message of a reroute before the inward one leaves the stamps of a plain reroute. The tester's script, which aims at that, still played 20 frames misaligned in 50 blips, where it had played 68.
That and a blip which meets no message at all are [assumptions](../unmeasurable.md#two-histories).

**Tests.** `drills.venue-blips-in-a-cut-and-a-pause`, `venue-blips-in-an-outward-cut-and-a-pause`, `venue-blips-in-brief-cuts`, `venue-blips-beside-a-stalled-sender` and `venue-blips-as-its-paths-grow`.
