# An outage was logged twice beside a change of link offset

**How it showed.** The seeded search, once it moved link offsets beside failovers: `logs_differ` in 2 of 1,200 seeds. One replica had an outage twice, some 50 ms apart, and another had it once.

**Cause.** A node reported an outage by its frames, and each replica turned those into times by its own edition of the plant. A replica that had been away heard the report before it had the
new offset, and again after. Lines are known by their times, so both stayed.

**Fix.** The node gives the link offsets of a run's first frame and of the frame after its last, as they were when it wrote them. That is also right for a node that has missed the change.
It replaces the one offset that a removed output carried. Holding reports back until a replica has caught up would have lost them whenever it never does.

**Test.** `drills.seed-2100000001591`.
