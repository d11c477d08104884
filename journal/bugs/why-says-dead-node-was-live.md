# `why --at` said "was live" of a time when the node was dead or paused

Found by a model that tested the clients and had written none of the code.

**How it showed.** Asked about 1.4 s after a kill, with no frame in the ring for a second either way, it said live and exited with 0.

**Cause.** No mark was read as live, and a silence was dated from when it was noticed, 2 s later. A shorter one left no trace.

**Fix.** Each report says until when its node has told of every marked frame. Time between that and a new process's first report is of no account, and
a time after it is not yet known. Skipped frames are reported as runs too.

**Tests.** `diagnosis.Why.DoesNotCallADeadOrPausedNodeLive`.
