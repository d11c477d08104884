# A site's blip played misaligned when the link or router that saw it was lost

Found by drawing steps of a site in simulation, each beside two other faults.

| How it showed | Cause | Fix |
|---|---|---|
| A venue blipped while its uplinks were cut outward. Its media was repaired afterwards, and played elsewhere. | Its routers saw the blip, but their testimony was lost in the cut. The core saw only a gap, and thin word plays. | Each Sync says whether its sender has lately seen a step. If Syncs before it were lost, the link objects. Word passes a gap only on a Sync, so it cannot overtake this. |
| A room blipped, and one router died before it could testify. | Its sources called their links to it blind only after 20 ms, when the frame was due. | They do after 12 ms. |
| One uplink was cut, and the other's router stalled just after the frame's end. | Silence counted only if it began within the frame. | It counts if it began within 16 ms of the end. |
| A venue blipped while its source's links were blind. | The source was no stray, since one blind link led to a router that was not. | A small part with a blind link to a stray is a stray too. |

**Cost.** A site that is cut off mutes up to a frame sooner. Over 60 drawn steps of a room's routers while 1% of the time was stalls, 136 frames were muted, where 128 had been. Without stalls none is.

**What failed.** To count a silent uplink as blind too. Noise silences a brisk one for a moment, so 60 steps of single routers muted 84 frames where they had muted none.
Calling an uplink blind for one late message muted 15 by itself. That is now done only while every slip may itself be noise.

**Left.** Of 1,500 drawn runs, five still play a frame misaligned. In three, the blip falls while all of the site's uplinks are out. In two, a router is paused and both uplinks are cut one way, on a link offset of 25 ms, and no
testimony comes in time. Both are outside [the assumptions](../../docs/clocks.md#what-the-bound-assumes).

**Tests.** `drills.venue-blips-unheard`, `room-blips-as-a-router-dies`, `room-blips-as-a-router-stalls` and `venue-blips-with-blind-links`.
One run of each kind that is left is expected to fail: `drills.KnownIssue.venue-blips-cut-off` and `room-blips-with-no-witness`.
