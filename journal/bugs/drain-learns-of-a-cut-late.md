# A replica is called drained just after the other two were cut off from each other

Suspected by a model that read the code, and shown by another in the simulator. It is open, and no fix was tried.

**How it shows.** The leader is drained 0.1 s after the cut. It reads `drained`, though the registry has no quorum without it.

**Cause.** A replica reports another as unanswering only after up to 2 s, and an accepted drain is not judged again.

**Test.** `diagnosis.Draining.KnownIssueRefusesTheReplicaThatHasJustComeToHoldTheOthersTogether`, expected to fail.
