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

<<<<<<< HEAD
**Since replaced.** The mark let [a dead node's take air through a lock](dead-nodes-take-airs-through-a-lock.md). The log now records the cut.
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
=======
**That cost is an open bug.** The independent check met it once, as `lock withdraws`, on a starved host. A take for a dead node was due at 2 s. A replica restarted at 4 s,
won an unplanned election at 11 s, and the lock that followed marked the take. The manual says that a lock cancels every take that is not known to have cut, so this breaks it.
It needs no starved host: `registry.Life.KnownIssue` shows it by restarting the replicas in turn, and does not if the leader is spared.

**Why it is not fixed.** The log of a take that missed is the same as that of one whose cut went unrecorded, so dropping the mark brings back the first bug.
Asking the followers would not help once all have restarted. The leader must log that a silent node's take is not known to have cut, and the mark must spare such takes. That changes the stored state and the model.
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
