# A lock took off a take that had cut, after a power loss

Found by the seeded search, in seed 1100055490.

**How it showed.** A take cut behind one that kept missing, so it could not be settled. Its node and the whole registry lost power. A lock came 2.6 s
after the cut. The node started on the old source, and the take read `cancelled`, unconfirmed.

**Cause.** The lock made the take closing, and the leader left it to its node, since a lost replica might have shown the cut. But a node never starts
on a closing take, so leaving it there decided against it.

**Fix.** A closing take that was due before the leader started is marked overdue, and a node starts on it. It then reads `resumed`. The
mark is set as the entry applies, since the node may be back before any later entry.

**What was not done.** Recording the cut at once, behind the missing take, would leave the same fault for the 100 ms before any record.

**What failed.** At first any take that was due before the lock was marked. The independent check then saw a take for a node that was
already dead air through a lock, 13 s later. A leader that was running at the time knows better.

**Cost.** If that take had in fact missed, the restarted node plays it though the destination is now locked. The lock's answer says that it is
unconfirmed, or that it still cuts.

**Tests.** The drill `seed-1100055490`, and `models/take.pml`.

**What a second model found.** It tested this fix, and had written none of it. It saw the first rule's fault too, with a follower's restart.

**Since replaced.** The mark let [a dead node's take air through a lock](dead-nodes-take-airs-through-a-lock.md). The log now records the cut.
