# A room's short blip plays misaligned just after a reroute

Found in simulation by a model that tested the clock fixes and had written none of them. It is older than those fixes, and part of it is **open**.

**How it shows.** A room's uplinks grow by 1 ms both ways. 6 ms later the room steps for 9 ms, and a frame plays misaligned and unmarked.
Steps of 300 us, 2 ms and -2 ms show it. Steps of 1.5 and 3 ms did not.

A blip that was caught could instead mute about 90 frames.

**Cause.** Until the new path is measured, every message is late against the old one. A small step then showed only if the two directions differed steadily, which takes more exchanges than the blip lasts.
A step of twice the growth makes one direction early by just the growth, and that slip was excused as the reroute. The long mute came from judging the new path by the least delay each way, which the blip had spoilt, so the link was measured afresh.

**Fix.** A reroute moves each direction once. If one moves again before the path is measured, the link slips, and no reroute excuses that. It takes one message that is earlier than the new level, or two that are equally later.
And once both directions are level and alike again, what the blip did to the least delays is forgotten.

**Cost.** Two reroutes of all of a site's uplinks within 0.1 s mute like a blip. The drill's six blips now mute 45 frames, where they muted 381.

**Open.** The uplinks of a venue that plays no two-clock route of its own are not crossed at every beat. A blip of 9 ms can then meet one message each way, and if it is as large as the growth, one looks like the old path and the other like noise.
To call that a slip would take noise for steps, and would still miss a blip that comes before the new level has shown. It was not built.

**Tests.** `drills.room-blips-in-a-reroute` and `room-blips-after-a-reroute`. `drills.KnownIssue.venue-blips-in-a-reroute` is expected to fail.
