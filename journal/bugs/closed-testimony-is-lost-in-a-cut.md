# A blip that came and went within a cut played misaligned

Found by a model that tested the fixes for blips and had written none of them.

**How it showed.** A room's uplinks lost what the core sent for 70 ms, and the room stepped by 300 us for 20 ms meanwhile. The links were whole long before the frame was due, and it played unmarked.
So did a venue's, in a cut outward.

**Cause.** A witness repeats a testimony only while it is open. One that opened and closed within the cut never crossed it. It had grown commoner, probably because uplinks that are crossed at every beat close a testimony sooner.
[A later fix](site-blips-as-its-witness-is-lost.md) had already covered media that crosses the cut link. It did not cover a room's route between two sources of its own.

**Fix.** When a neighbour's Sync shows that it has missed some of ours, it is sent again every testimony heard since the last that it answered. That goes on until it answers in time again.

**Cost.** A closed testimony counts until it is heard, so such a blip mutes the frames up to the end of the cut. Nothing more is sent while no Sync is lost or overdue.

**Measured.** Of 30 simulated runs with both sources in the room, each of six blips, 22 played misaligned before, and none does now.

**Test.** `drills.room-blips-untold`.
