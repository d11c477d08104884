# A salvo split when one of its nodes restarted or stepped

Found by the seeded search.

**How it showed.** In seed 122057434 a node was killed before it had reported a take. It restarted on a later one, which a lock then withdrew. The
first take was given a new frame, a second after the rest of its salvo, and its record said that it had been late. In seed 122061866 a slow disk made
a whole salvo miss twice, while one node's clock had stepped back. The second time, that node's take was given a frame 19 before the others'.

**Cause.** A take that the node's earlier run may have fired was wanted again as if it had missed, so one salvo could cut a destination twice. And the
leader waits only 120 ms for every node's word of a miss. It named a frame for a later word without regard to the frame that the rest were waiting
for.

**Fix.** Such a take stays `unconfirmed`, and a put-back restores its sources. A miss that is heard of late is given no frame before that of the
salvo's other missed takes.

**Cost.** A put-back comes about 100 ms later than the new frame did, and the unconfirmed take cannot be undone.

**A wrong guess.** The second seed was first put down to the 120 ms alone. Waiting longer would have let one troubled node hold up all the rest.

**Tests.** `registry.Rescheduling.ATakeThatAnEarlierRunMayHaveFiredIsNotFiredAgain`, and the drills `seed-122057434` and `seed-122061866`.
