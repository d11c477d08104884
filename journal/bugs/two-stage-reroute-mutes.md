# A reroute in two stages mutes two-clock audio

Found on real processes by a model that tested the clock fixes and had written none of them. Part of it is **open**.

**How it shows.** A venue's uplinks grow by 1 ms both ways, and 80 ms later by as much again. No clock moves, yet 8 to 14 frames are muted on a link offset of 200 ms.
It did so in 16 of 16 reroutes, and in 8 of 16 before [the fix for a blip that meets one message each way](blip-in-a-reroute.md).

**Cause.** That fix looks for a message each way whose delays add up to the new path's round trip. One on the first path and one on the third do.

**Fix.** The old path's messages are forgotten once both ways are alike and 40 ms have passed. A blip that looks like the old path brings a fresh one.

**Test.** `drills.two-stage-reroute` muted 39 frames and now mutes 8. It muted 7 before the earlier fix.
In 1,042 drawn runs with four blips each, 25 to 140 ms after a reroute or its end, no frame was misaligned, with this fix or without.

**Open.** The finder's own case, on real processes and a busy host, still muted 8 to 10 frames in each of 8 reroutes. We did not trace it, and infer this older rule: a second move before the new path has been measured is taken for a step, as it was before, since a blip shows in no other way then. We left that rule alone: without it frames play misaligned.
`drills.KnownIssue.quick-two-stage-reroute` is expected to fail. Its stages are 30 ms apart, and it mutes 24 frames, where 14 were muted before the earlier fix.
