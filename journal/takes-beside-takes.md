# Three takes that their neighbours upset

The search found each of these. A trace of every take's state at its node gave the causes.

**Seed 8405269, a false history.** A node restarted, started on two old takes, and cut on its first frame. It could not
say what had played before, but its report took "unknown" for "as foretold" and said nothing. The log's own doubt lasts only
for one settling entry, and this take was settled by the next. Now the node reports the unknown source and the log keeps it.
Only levels that an inherited take sets are unknown, so that undo still works on the others.

**Seed 9410146, a split.** The leader counted a far source as playing at a node, though a scheduled take dropped it there four
frames before the new cut. The media came 132 ms late. Flows that a scheduled take replaces now stop counting 500 ms ahead, which
is the life of a hint. Such a take is planned as cold, and may cut later than it could have. No other horizon was tried.

**Seed 26659, a split.** A whole salvo missed, and one route was overtaken by a take whose cancel was on its way into the log.
The new frame reached the node before the withdrawal, so that route let it pass and cut 17 frames later. The leader now names
the frame after the withdrawal, waiting 1 s at most. The drill's slowest renamed take went from 828 to 788 ms.

Afterwards 1,500 fresh seeds, from 9700001, all passed.
