# A room's short blip plays misaligned just after a reroute

Found in simulation by a model that tested the clock fixes and had written none of them. It is **open**, and older than those fixes.

**How it shows.** A room's uplinks grow by 1 ms both ways. 6 ms later the room steps for 9 ms, and a frame plays misaligned and unmarked.
Steps of 300 us, 2 ms and -2 ms show it. Steps of 1.5 and 3 ms did not.

**Cause** (read, not traced). Until the new path is measured, every message is late against the old one. A small step then shows only if the two directions differ steadily, which takes more exchanges than the blip lasts.
A step of twice the growth makes one direction early by just the growth, and `Witness::excuse` takes that slip for the reroute, because `LinkFilter::shifted_by` compares sizes without their signs.

**No fix was tried.** The uplinks are already crossed at every beat. To compare signs could mend only the steps of twice the growth.
To excuse no reroute would mend all of it, but would mute at every reroute.

**Not traced either.** A blip soon after a reroute can mute for longer than it did before those fixes: 87 frames against 8 in one drawn run, and 44 against 6 in another.

**Test.** `drills.KnownIssue.room-blips-in-a-reroute` is expected to fail.
