# The judge reported lost changes on a stalled host

Seen twice by the judge, on real processes. Neither report was kept. A model then provoked it with the records kept.

**How it showed.** With the host stalled for 27 s of a run, 18 takes were rescheduled, never cut, and were on record as `replaced`. The judge called
that `lost_change`.

**What repeats it.** The plant of `many-nodes-quarter` at 900 changes a second, on 8 CPUs of a busy host, squeezed to two or stalled for 40% to 65%
of the time. Four of five such runs had 66 to 295 of those reports. Earlier tries had too few takes for one to follow another to the same destination.
Eleven simulated runs had none.

**Cause.** No change was lost. The replicas were starved, and in two runs had no leader for 24 s, so missed takes waited for their new frames. Later
takes then set the same levels and cut first, which the promise allows and the record said. The judge allowed that only within 2 s, or near a fault that it had
injected. In the one run that was checked for this, each of the 260 had such a later take. [One seed](slow-write-outlasts-its-fault.md) gave the same words under slow disks.

One fault of the product could make such a wait longer. The leader reschedules 32 salvos at a time, and chose them by their keys, so some could wait for as
long as others kept missing.

**Fix.** The leader takes those that missed earliest first. The judge reports such a take as `replaced_late` if the host was starved meanwhile, and that still
fails the drill.

**Not repeated.** The same run had 201 readings of `live` for outputs that had lost frames in each of the last 4 s. None of eight real runs or eleven simulated
ones had any. A report may be 2 s old, and so from before an output's third lost frame. That would be a true answer, given late. It is not shown, so that check is unchanged.

**Tests.** `registry.ManyMisses.GetTheirNewFramesInTheOrderInWhichTheyMissed` and `judge.Takes.OneThatAStarvedHostReplacesLateFailsTheDrillButIsNotCalledLost`.
