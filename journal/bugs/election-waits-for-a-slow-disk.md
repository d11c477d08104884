# The judge blamed a restarted node for an election that slow disks held up

Found by the seeded search (seeds 1100041695 and 1100095578).

**How it showed.** A node lost power, and was still without its routes over 4 s after every process was back.

**Cause.** The judge's mistake. Every replica had restarted too, and two of the three disks took over 4 s for each write. Nobody can lead until a vote is written, and a
restarted node is promised no routes without a quorum. The last replicas were back at 2.67 s and 3.05 s, their writes ended at 6.67 s and 7.50 s, and the nodes had their routes at 6.76 s and 7.58 s.
The judge knew that a full disk can hold the registry up, but held that a slow one cannot.

**Fix.** A slow disk counts once most replicas have gone down while it was slow, and only for three writes after they are back. One that is 100 ms slower still cannot excuse 12 s.

**Tests.** `judge.Excuses.ASlowDiskHoldsUpARestartedNodeOnlyIfMostReplicasRestarted`, `drills.seed-1100041695` and `seed-1100095578`.
