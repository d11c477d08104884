# A node switched off an input that a restore had brought back

Found by a model that reviewed the design, and shown on real processes by one that tested NMOS.

**How it showed.** Two replicas heard of a restore 3 s late, and still listed a later device on the restored one's port. The node took that for a rival, and disabled the input's leg in the new log, for good.

**Cause.** The node judged the new epoch's inputs by the old epoch's senders, and its request held in whichever epoch took it.

**Fix.** A page of the Query API names its epoch. The node passes over a replica whose epoch is not its own, and begins its scan again when the epoch changes. Its request names that epoch, and the leader rejects it in any other.

**Tests.** `PassingRefusal.ARequestThatWasJudgedInAnotherEpochIsRejected`, and `nmos_node.RestoredDevice` for the header.
A test of the whole case on real processes showed the bug in 2 runs of 4 before the fix, and in none of 4 after. It was not kept: if the other two replicas elect a leader first, the restore is rightly refused, so it could fail by chance.
