# Counting capacity fast enough for a salvo

**Problem.** The leader checks and reserves 1,500 flows in two planes before it can append a 500-route salvo, so this
time adds to the take. After a link changes it must also move reservations, without stalling long enough to lose its
leadership.

**Design.** A flow's receivers share a tree, so each (flow, process, plane) holds a count, and a walk from the destination
stops where it meets the tree. There are two counts, planned and playing: a scheduled take uses capacity but cannot serve
backfill, and a fetch time that trusted it would name a frame too early.

Measured with `build/admission_bench` on a shared machine under load, so indicative only. Times are in ms.

| | One hash table of all branches, rebuilt on a link change | A sorted vector a flow, and only moved flows recounted |
|---|---|---|
| 500 routes, popular sources: 1 and 10 Larkspurs | 3.3, 8.6 | 0.73, 1.5 |
| 500 routes, any source | 4.5, 12.1 | 1.1, 2.5 |
| one node's link goes down or up | 28, 795 | 1.3, 10.5 |

**Wrong guess.** An open-addressing table was expected to cost a few tens of nanoseconds a hop. Its look-ups took about 70%
of the profile, most likely as cache misses, since one flow's hops were scattered over the whole table. Now they are
adjacent and are prefetched together. The same change made `Paths` remember the port where there is no choice (choosing
was 14%), so the two gains were not measured apart.

**Recounting.** With rendezvous hashing a lost link moves only the flows that crossed it, and a returning link only those
that are off their all-links-up path. A test compares the loads with a recount from nothing after each of 3,000 random
changes and failures.

**Not met.** The cost was meant not to grow with the plant. It doubles from one Larkspur to ten, where paths can be a hop
longer and the tables are ten times the size.
