# The judge reported lost changes, and `live` outputs that were losing frames, on a stalled host (open)

Seen twice by the judge, on real processes. Neither report was kept, and it has not come again.

**How it showed.** With the host stalled for 27 s of a run, 18 takes were rescheduled, never cut, and were on record as `replaced`. 201 readings said `live`
of outputs that had lost frames in each of the last 4 s.

**Tried.** None of these showed either kind, on release 0.5.0 or on this code:

- 45 simulated runs of the small plant on each, with all or only the replicas stalled for 50% to 90% of the time, for up to 1.5 s, or short of CPU;
- two real runs of the small plant on each, stopped and continued from outside, so that the judge knew of no fault;
- one real run of `match-day` on this code, stopped 70 times with its judge, for 11 s in all. It rescheduled 405 takes, after 1.3 s at the median.

**What reading suggests.** The judge accepts `replaced` only if the later take came within 2 s of the missed frame, or a fault that it injected could have
delayed the new one. It accepts an old `live` only behind such a fault too. A stall of the host excuses neither. So a take that waited over 2 s for its
frame, and was then truly replaced, is reported as lost. Likewise a report may be 2 s old, and from before an output's third lost frame. Both would be true
answers, given late. That is not shown, so the judge is unchanged.

One thing can make such a wait longer: the leader reschedules 32 salvos at a time, in the order of their keys and not of their age.

**No test shows it** under stalls. [One fresh seed](three-fresh-seeds.md) gives the first of the two reports under slow disks, and is the place to start.
