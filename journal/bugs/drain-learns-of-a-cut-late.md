# A replica was called drained just after the other two were cut off from each other

Suspected by a model that read the code, and shown by another in the simulator.

**How it showed.** The leader was drained 0.1 s after the cut. It read `drained`, though the registry had no quorum without it.

**Cause.** A drain was judged on the absence of complaints, and a replica complains of another only after up to 2 s.

**Fix.** A replica stays `draining` until there is proof. Each of the others reports who has not answered it since the drain, and the drain ends once
one of them has heard a majority, and every running node has been heard by one, or says that it hears none.

**A second bug behind it.** `drain` judges again before it returns, but that judgement took a drained process for gone already, and so saw no harm in
stopping it. It missed a node that heard no other replica, and a take that was forced onto a drained node. It now counts that process as working.

**Cost.** Draining a replica takes about 0.4 s longer, and up to 4 s if a node has just died.

**Tests.** `KeepsTheReplicaThatHasJustComeToHoldTheOthersTogether`, `KeepsAReplicaUntilItIsKnownWhetherEachNodeHearsAnother` and
`ADrainedNodeMustNotBeStoppedOnceATakeIsForcedOntoIt` of `diagnosis.Draining`.
