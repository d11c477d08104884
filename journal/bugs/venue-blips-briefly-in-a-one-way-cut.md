# A venue's short blip played misaligned while its uplinks were cut one way

Found by drawing blips and one-way cuts in simulation, around two faults from a model that tested the clock fixes and had written none of them.

**How it showed.** A venue with one source node stepped for 9 ms while its uplinks carried only one direction. A room played its picture with sound from elsewhere, and one frame was out by the step, unmarked. 16 of 700 drawn runs of four blips did so.

**Cause.** Those uplinks were crossed about every 7 ms. If the blip made the remaining direction late, it met only one message, which was taken for noise.
[The same fault in a room](blip-while-uplinks-are-cut-one-way.md) had been mended only for sites with two source nodes and a destination.

**Fix.** One late message is taken for noise only while the outward ones arrive. Once word of those is 20 ms overdue, the link objects, and its Syncs tell the far end. None of the 700 runs is misaligned.

**Cost.** Noise of over 17 us on a link that is cut one way makes it object for a link offset. That mutes two-clock sound if the other plane cannot vouch for it either.
With no step, 320 one-way cuts of both uplinks for 66 ms muted 41 frames in simulation, about one cut in forty. They had muted none.

**What failed.** To cross every link between routers at every beat mended all 700 runs too. But Larkspur then sent more clock datagrams than its test allows, and muted 23 frames when a router came back.

**Left.** The objection comes a round trip and 20 ms after the cut begins. A shorter cut, or a frame that is due sooner, is not covered. Neither was drawn. The shorter cut was [fixed later](one-late-message-passes-for-noise.md).

**Tests.** `drills.venue-blips-briefly-cut-inward` and `venue-blips-briefly-cut-outward`. The tester's own faults, with blips of 20 and 24 ms, are `room-blips-while-cut-inward` and `venue-blips-while-cut-outward`.
They fail on the build that it tested, and [the objection in each Sync](site-blips-as-its-witness-is-lost.md) had mended them since.
