# After a venue's power cut, two-clock sound is muted until the root returns

Found by the seeded search, as seeds 903000000586 and 913000001372. **It is open.**

**How it showed.** A venue lost power for 0.15 or 0.8 s. The judge reported 6 or 11 frames as muted, over 4 s later.

**A wrong guess.** We took that for a second mute. Status shows one mute, from when the pictures return, and the judge excuses all but its end.

**What is known.** In both seeds it ends just after a clock becomes the root, about 4.3 s after the power returns. Until then the venue's clocks have bounds of 0.26 or 2.5 ms, which is the delay of the links to the room.
The second seed's power cut alone shows it, and passes if those links state their `latency`. No fix was tried.

**Tests.** `drills.KnownIssue.seed-903000000586`, and `venue-power-cut`, which is the second seed with only its power cut.
