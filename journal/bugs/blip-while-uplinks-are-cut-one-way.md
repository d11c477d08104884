# A site's blip played misaligned while its uplinks were cut one way

Found by a model that tested the fix for silent uplinks and had written none of it. Part of it is **open**.

**How it showed.** Nothing that a room sent reached the plant for 100 ms. In that time it stepped by 300 us for 14 ms, and the frame played unmarked.

**Cause.** Late messages were judged only when an exchange was completed, and none is without word of an outward one.

**Fix.** They are judged as each comes in.

**Open.** A blip of under about 16 ms may meet only one inward message, which is taken for noise, and the outward ones that would show it are lost. To call such a link silent too is the next thing to try.

**Tests.** `drills.room-blips-unanswered`. `drills.KnownIssue.room-blips-briefly-unanswered` is expected to fail.
