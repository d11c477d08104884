# `both` on a plane that was too late only for rare frames

Found by the seeded search (seed 1100094835).

**How it showed.** Red gained 42.4 ms under a link offset of 50. Status said `both`, and 0.4 s after blue died a frame was lost.

**Cause.** At 29.97, frames end anywhere inside a 4 ms packet of sound. The few whose last packet is complete latest miss a slot, and come a slot
later than the rest. Red had been in time for every frame so far, since none of those had come yet.

**Fix.** A plane that is behind the plan must show with every frame that it would have brought the worst. It must have the frame 2 ms early, and one more
packet of sound if frames end inside packets. After 100 ms without that it is unproved. It is not called failed, since it does still play.

**Cost.** Such a plane shows `single` up to 2 ms and a slot before it would lose a frame.

**What failed.** Looking early at every plane that is behind added wake-ups for one that had just died. Only one that caught up last time is looked at early.

**Tests.** `diagnosis.LonePlane.APlaneThatIsTooLateOnlyForRareFramesIsNoProtection` and `drills.seed-1100094835`.
