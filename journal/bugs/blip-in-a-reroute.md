# A room's short blip plays misaligned just after a reroute

Found in simulation by a model that tested the clock fixes and had written none of them. It is older than those fixes.

**How it shows.** A room's uplinks grow by 1 ms both ways. 6 ms later the room steps for 9 ms, and a frame plays misaligned and unmarked.
Steps of 300 us, 2 ms and -2 ms show it. Steps of 1.5 and 3 ms did not.

A blip that was caught could instead mute about 90 frames.

**Cause.** Until the new path is measured, every message is late against the old one. A small step then showed only if the two directions differed steadily, which takes more exchanges than the blip lasts.
A step of twice the growth makes one direction early by just the growth, and that slip was excused as the reroute. The long mute came from judging the new path by the least delay each way, which the blip had spoilt, so the link was measured afresh.

**Fix.** A reroute moves each direction once. If one moves again before the path is measured, the link slips, and no reroute excuses that. It takes one message that is earlier than the new level, or two that are equally later.
And once both directions are level and alike again, what the blip did to the least delays is forgotten.

**Cost.** Two reroutes of all of a site's uplinks within 0.1 s mute like a blip. The drill's six blips now mute 45 frames, where they muted 381.

**Tests.** `drills.room-blips-in-a-reroute` and `room-blips-after-a-reroute`.

## A blip that meets one message each way

The uplinks of a venue that plays no two-clock route of its own are not crossed at every beat. We had left such a blip open, since one message looked like the old path and the other like noise.
Then we drew 500 runs with four blips of 9 to 12 ms each, from 12 ms before a reroute or its end to 40 ms after, and most of them as large as the change, or twice or half that.

| Cause | Fix | Test, after `drills.` |
|---|---|---|
| The two messages were judged one by one. | Together they have just the new path's round trip, which noise does not give. Such a pair is a slip that no reroute excuses. | `venue-blips-in-a-reroute` |
| A slip was excused by any change of its size, even an early message by a longer path. | The sign counts too. | none of its own |
| A blip was seen both ways, and then excused because the path grew shorter by as much. | A slip with one way early by just what the other is late has no excuse. | `room-blips-before-a-path-shortens` |

44 runs played a frame misaligned before, and 11 do now. 150 runs with the reroutes alone mute 294 frames, as before.

**The rest.** We traced four of the 11. Each blip was just as large as the change, and overlapped its start. Every message then fits the old path or the new, as if one direction had changed a few ms before the other, which a real reroute may do.
That is [now a slip](one-late-message-passes-for-noise.md) where the messages show it. They show it only if the blip meets an inward message before an outward one,
which every blip of 8 ms does now that links are crossed [at every beat](../every-beat.md). One more case was left: a way took the new path, the old, and the new again, and the old was taken for the reroute's end.
That is now a slip too. The tests are `drills.venue-blips-by-its-reroute` and `venue-blips-just-after-its-reroute`.
