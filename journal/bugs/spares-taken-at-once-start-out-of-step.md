# Two spares that were taken together at once started out of step

Found by a model that tested the fixes and had written none of them. 0.6.0 has it too.

**How it showed.** A foreign picture and a foreign sound that came 90 ms later played at separate destinations. An immediate take put both on one. They played 55 to 95 ms
out of step, unmarked, for 8 to 21 frames. A take that was scheduled 6 s ahead cut in step.

**Cause.** They were aligned only when the next 500 ms window closed. But even an alignment at once is too late: a take plays what was captured a link offset earlier, and the spares' node
may hear of it after the cut, or never. Nothing told a destination whether two spares were in step.

**Fix.** Every packet does. A node sorts its spares into **cohorts** (`cohorts.cpp`), and each stream's goes in its clock stamp. Playout marks a level whose cohort is out of step with an
earlier level's, with the new mark 7. Streams that only arrival relates are never marked. A new pair is also aligned at its next packet.

**Cost.** Such a take starts with about a link offset of marked silence (7 or 8 frames in the tester's script). So does a change of picture under sound that must move for it.
An assumed stamp has only the low bits of its clock's previous term. A node can tell apart 31 families of related streams, and 16 cohorts in each; any more are not guarded.

**Weighed.** Naming a later frame for such a take would lose no sound. But it would hold up the whole salvo, and cover neither a near named frame nor a node that is cut off.

**Tests.** `Spare.TwoThatAreTakenTogetherAtOnceNeverPlayOutOfStep` in `edge_test`. The two tests after it, and `Ledger.AForeignStreamsCohortCostsItNoBridge`, show that nothing else is muted.
