# After every disk was lost, the as-run log claimed to be whole

Found by a model that tested the as-run log, upgrades and starts, and had written none of them. The log is new in 0.7.0.

**How it showed.** The replicas came back empty under nodes that played on. Before and after a forced recovery, a question with no start had no `horizon` line, though earlier takes were gone.

**Cause.** A replica took an empty history for the birth of the plant.

**Fix.** Nodes report the era whose routes they play. A replica records a birth only once its first watch has settled with no node reporting another era. If every node is out of reach for
that time, the birth is withdrawn on all replicas as soon as one reports another lineage.

**Test.** `KeptLog.HasAHorizonOnceEveryDiskIsLostUnderNodesThatPlayOn`, and `...OnceNodesThatWereOutOfReachShowThatEveryDiskWasLost`.
