# A reroute in two stages mutes two-clock audio

Found on real processes by a model that tested the clock fixes and had written none of them. It is **open**.

**How it shows.** A venue's uplinks grow by 1 ms both ways, and 80 ms later by as much again. No clock moves, yet 8 to 14 frames are muted on a link offset of 200 ms.
It did so in 16 of 16 reroutes, and in 8 of 16 before [the fix for a blip that meets one message each way](blip-in-a-reroute.md).

**Cause.** That fix looks for a message each way whose delays add up to the new path's round trip. One on the first path and one on the third do.

**Test.** `drills.KnownIssue.two-stage-reroute` is expected to fail. It mutes 39 frames, where 7 were muted before that fix.
